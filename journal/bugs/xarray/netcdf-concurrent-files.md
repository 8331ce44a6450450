# NetCDF transfers missed concurrent changes of files

**Found** by a model in a test.

| symptom | cause | fix | case |
|---|---|---|---|
| Two exports to one path succeeded without `overwrite`. | A check preceded a replacing rename. | `RENAME_NOREPLACE`, or else a hard link. | `concurrent_export_replaces_file` |
| An import mixed versions of an external link's target. | Only the main file's version was compared. | Every file that holds a group or dataset is compared. | `import_accepts_changing_file` |
| An import mixed states of a file that another host kept open. | The modification time advances only at a sync. | Checksums from before and after the import are compared too. | `import_misses_change_without_new_time` |
| An import mixed states of a file that was changed, changed back and given its old modification time. | Both checksums and both times were equal. | The status change time is compared too, so `chmod` or a rename during an import also fails it. | `import_misses_undone_change` |

Reserving the name with an empty file was rejected, because it shows an incomplete export. The cost is that a file system with
neither mechanism needs `overwrite`. An import reads its files three times.

A change that is undone during the import and changes neither time, as through a dirty page of a mapping, is not detected
(`import_misses_undone_change_in_mapping`). No reader can detect it. If a writer alternates two values between (1, 0) and (0, 1), every read of either value
can return 1, so any number of passes, and a private copy, see what a constant file (1, 1) shows. Only a snapshot of the source's file system excludes that.

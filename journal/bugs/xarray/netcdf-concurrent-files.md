# NetCDF transfers missed concurrent changes of files

**Found** by a model in a test.

| symptom | cause | fix | case |
|---|---|---|---|
| Two exports to one path succeeded without `overwrite`. | A check preceded a replacing rename. | `RENAME_NOREPLACE`, or else a hard link. | `concurrent_export_replaces_file` |
| An import mixed versions of an external link's target. | Only the main file's version was compared. | Every file that holds a group or dataset is compared. | `import_accepts_changing_file` |
| An import mixed states of a file that another host kept open. | The modification time advances only at a sync. | Checksums from before and after the import are compared too. | `import_misses_change_without_new_time` |

Reserving the name with an empty file was rejected, because it shows an incomplete export. The cost is that a file system with
neither mechanism needs `overwrite`. An import reads its files three times. A change that is undone during the import, and leaves
the time unchanged, is not detected.

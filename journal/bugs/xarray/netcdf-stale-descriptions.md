# A NetCDF manifest was trusted too much, and an export record too little

**Found** by a model in a test; the record's limit was known.

| symptom | cause | fix | case |
|---|---|---|---|
| A field was shown transposed after `attrs.update(imported.attrs)`. | The copied manifest was checked against types and shapes only. | Dimension names must match too. | `copied_attributes_relabel_dimensions` |
| Such a checkpoint's export failed, or changed attribute types. | The manifest selected a classic format, which has no record. | The export uses NetCDF-4 unless the classic format restores everything. | `copied_attributes_break_export` |
| A `history` attribute made an import lose names and types. | One digest covered the whole header. | The definitions, each variable and each converted global attribute have their own digests. | `edited_export_loses_definitions` |
| After that fix, such a file with a longer string was refused. | The record now applied to it. | If the header was edited, each worker scans the narrowed variables, and takes one that does not fit as it is. | `import_refuses_edited_values_with_history` |

Hiding the manifest from `attrs` was rejected, because stored checkpoints already have copies. Records grow by those digests,
and older records keep the former rule. `test_netcdf_edits.py` checks added, changed and removed attributes.

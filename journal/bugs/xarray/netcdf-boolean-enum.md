# An import stored the missing elements of an enum as true

**Found** by a model in a test, with a NetCDF enum whose members are `FALSE` and `TRUE`.

**Cause.** h5py maps that enum to `bool`, so its fill value became true.

**Fix.** If a file has NetCDF's own attributes and such a named type, as every NetCDF enum is, the worker disables the mapping and reads the header again.
Disabling it always was rejected, because h5py's own Booleans would become integers. The cost is that they do in such a file.

A first version ignored those attributes, and a test found that it changed the Booleans of plain h5py files.

**Tests.** The cases `import_turns_missing_enum_into_true` and `import_turns_booleans_into_integers`.

# An export lost a compound type with the members `r` and `i`

**Found** by a model in a test. The exported variable had an extra dimension instead.

**Cause.** h5py reads that type as complex, and the export encoded it like any complex variable.

**Fix.** The export restores the compound if the manifest has a named complex type. It does so for all variables of that type.
Importing the members as two variables was rejected, because programs read the imported variable as complex.

**Test.** The case `export_changes_complex_compound`.

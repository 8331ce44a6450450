# Errors printed a pool file's secret

**Found by** a model's test of shared pools.

**Symptom.** With the file's text in `EPOCHSTORE_POOL`, or the secret in the position of a key, the error had the secret. So had `--help`, and errors about other arguments.

**Cause.** Messages quote what they refuse, and any argument can be a pool file's text by mistake.

**Fix.** Both programs pass their final error through `redact_secrets`, which replaces runs of over 32 hexadecimal digits, and so do the usage errors of `epochstore`, and `PoolFile`
for all languages. A missing path that has a newline or over 200 bytes is omitted, which also covers a file in Base64. The help omits the variable's value.

**Test.** The case `pool_file_text_leaks_secret`.

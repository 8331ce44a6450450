# After a restore, later credentials worked but were not listed

**Found by** a model, in a test.

**Symptom.** An administrator credential from after the backup created a container, and `credential list` omitted it. A container credential appeared, without its label,
once it had opened its container.

**Cause.** A credential was valid because it derived from the root key, but the list is restored with the catalog.

**Fix.** Servers accept only [registered credentials](../../credential-register.md).

**Test.** The case `restore_hides_valid_credentials`.

# After a restore, later credentials work but are not listed (open)

**Found by** a model, as a tester.

**Symptom.** An administrator credential from after the backup created a container, and `credential list` omitted it. A container credential appeared, without its label,
once it had opened its container.

**Cause.** A credential is valid because it derives from the root key, but the list is restored with the catalog.

**Open.** No fix was tried. The restored pool has no record of such a credential, and refusing unlisted ones would end those of `Credential::derive`.

**Test.** The case `restore_hides_valid_credentials` is expected to fail.

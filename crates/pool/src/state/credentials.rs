//! The register of credentials. Servers accept only those that it lists.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_protocol::{
    Catalog, Claims, CredentialId, CredentialListing, CredentialRecord, Error, PoolReply, Result, Role,
};

use super::{Caller, PoolState};

/// With the longest labels the register takes under 3 MiB of the message that holds the whole state.
const CREDENTIAL_COUNT_MAX: usize = 16_384;
const LABEL_BYTES_MAX: usize = 100;

pub(super) type CredentialTable = BTreeMap<CredentialId, CredentialRecord>;

impl PoolState {
    /// Answers `ListCredentials`.
    pub(crate) fn list_credentials(&self) -> PoolReply {
        let mut records: Vec<_> = self.get_catalog().credentials.values().cloned().collect();
        records.sort_by_key(|record| record.creation_time);
        PoolReply::Credentials(CredentialListing { records, revoked: self.get_catalog().revoked_credentials.clone() })
    }

    /// Executes `RegisterCredential`.
    pub(super) fn register_credential(
        &mut self,
        now: Duration,
        caller: Caller,
        claims: Claims,
        issuer: Option<CredentialId>,
        label: &str,
    ) -> Result<()> {
        match claims.role {
            Role::Server => return Err(Error::InvalidArgument("the server key needs no registration".into())),
            // `Format` registers the first credential.
            Role::Administrator if self.get_catalog().credentials.is_empty() => {}
            // An administrator could otherwise outlast its own revocation.
            Role::Administrator if caller != Caller::SERVER && !self.get_catalog().is_registered(&claims, issuer) => {
                return Err(Error::PermissionDenied(format!(
                    "registering an administrator credential requires the server key; {}",
                    claims.describe_registration()
                )));
            }
            Role::Administrator => {}
            Role::ReadWrite(container) | Role::ReadOnly(container) => {
                self.get_versioned_catalog().get_record(container)?;
            }
        }
        Caller::new(&claims, issuer).verify_not_revoked(self.get_catalog())?;
        self.insert_credential(now, claims, issuer, label)?;
        match self.get_catalog().is_registered(&claims, issuer) {
            true => Ok(()),
            false => Err(Error::AlreadyExists(format!("another credential with id {}", claims.id))),
        }
    }

    /// Replays `RecordCredential`.
    pub(super) fn record_credential(
        &mut self,
        now: Duration,
        caller: Caller,
        claims: Claims,
        label: &str,
    ) -> Result<()> {
        let issuer = match caller.credential == claims.id {
            true => caller.issuer,
            false => (caller != Caller::SERVER && claims.role != Role::Administrator).then_some(caller.credential),
        };
        self.insert_credential(now, claims, issuer, label)
    }

    fn insert_credential(
        &mut self,
        now: Duration,
        claims: Claims,
        issuer: Option<CredentialId>,
        label: &str,
    ) -> Result<()> {
        validate_label(label)?;
        if self.get_catalog().credentials.contains_key(&claims.id) {
            return Ok(());
        }
        if self.get_catalog().credentials.len() >= CREDENTIAL_COUNT_MAX {
            self.remove_invalid_credentials(now);
        }
        if self.get_catalog().credentials.len() >= CREDENTIAL_COUNT_MAX {
            return Err(Error::NoSpace(format!(
                "the pool has {CREDENTIAL_COUNT_MAX} valid credentials; revoke one first"
            )));
        }
        self.containers
            .get_catalog_mut()
            .change_credentials()
            .insert(claims.id, CredentialRecord { claims, issuer, label: label.into(), creation_time: now });
        Ok(())
    }

    /// Unregisters all credentials that are neither in `retained` nor known to be revoked.
    pub(crate) fn retain_credentials(&mut self, retained: &[CredentialId]) {
        let catalog = self.get_catalog().clone();
        let credentials = self.containers.get_catalog_mut().change_credentials();
        credentials.retain(|_, record| is_retained(record, retained, &catalog));
    }

    fn remove_invalid_credentials(&mut self, now: Duration) {
        let catalog = self.get_catalog().clone();
        self.containers.get_catalog_mut().change_credentials().retain(|_, CredentialRecord { claims, issuer, .. }| {
            Caller::new(claims, *issuer).verify_not_revoked(&catalog).is_ok()
                && claims.expiry_unix_seconds.is_none_or(|expiry| expiry > now.as_secs())
                && !matches!(claims.role, Role::ReadWrite(id) | Role::ReadOnly(id) if catalog.is_deleted(id))
        });
    }
}

/// Returns whether [`PoolState::retain_credentials`] keeps `record`.
pub(crate) fn is_retained(record: &CredentialRecord, retained: &[CredentialId], catalog: &Catalog) -> bool {
    retained.contains(&record.claims.id)
        || Caller::new(&record.claims, record.issuer).verify_not_revoked(catalog).is_err()
}

pub(crate) fn validate_label(label: &str) -> Result<()> {
    match label.len() {
        ..=LABEL_BYTES_MAX => Ok(()),
        length => Err(Error::InvalidArgument(format!("label has {length} bytes; expected at most {LABEL_BYTES_MAX}"))),
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::PoolId;

    use super::*;

    #[test]
    fn full_register_drops_only_invalid_credentials() {
        let mut state = PoolState::new(PoolId(1));
        let mut register = |id, unix_seconds| {
            let expiry_unix_seconds = (id == 1).then_some(10);
            let claims =
                Claims { pool: PoolId(1), id: CredentialId(id), role: Role::Administrator, expiry_unix_seconds };
            state.register_credential(Duration::from_secs(unix_seconds), Caller::SERVER, claims, None, "")
        };
        (1..=CREDENTIAL_COUNT_MAX as u64).for_each(|id| register(id, 0).unwrap());
        assert!(matches!(register(u64::MAX, 9), Err(Error::NoSpace(_))));
        assert_eq!((register(2, 9), register(u64::MAX, 10)), (Ok(()), Ok(())));
        assert_eq!(state.get_catalog().credentials.len(), CREDENTIAL_COUNT_MAX);
        assert!(!state.get_catalog().credentials.contains_key(&CredentialId(1)));
    }
}

//! The TOML file that names a pool: seed addresses and one credential.

use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use ed25519_dalek::VerifyingKey;
use encoding_rs_io::DecodeReaderBytes;
use epochstore_protocol::{
    Claims, ContainerId, CredentialId, Error, PoolId, Result, Role, describe_io_error, redact_secrets,
};
use serde::{Deserialize, Serialize};

use crate::credential::{Credential, SECRET_BYTES, Secret};

/// Longer files are refused. This holds the addresses of the largest pool.
const POOL_FILE_BYTES_MAX: u64 = 4 << 20;
/// Errors omit a longer path that does not exist. The text of every pool file exceeds it, also in Base64.
const QUOTED_PATH_BYTES_MAX: usize = 200;
const POOL_FILE_COMMENT: &str = "# epochstore pool file. It contains a secret: keep its mode at 0600.\n";

/// Everything that a process needs to connect to a pool.
#[derive(Clone, Debug)]
pub struct PoolFile {
    /// `host:port` of servers to ask for the pool map.
    pub servers: Vec<String>,
    /// The credential.
    pub credential: Credential,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    pool: String,
    servers: Vec<String>,
    secret: String,
    container_nonce: Option<String>,
    /// Files of release 0.4.0 lack it.
    public_key: Option<String>,
    credential: ClaimsTable,
    issuer: Option<ClaimsTable>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClaimsTable {
    id: String,
    role: RoleName,
    container: Option<u32>,
    expiry_unix_seconds: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum RoleName {
    Server,
    Administrator,
    ReadWrite,
    ReadOnly,
}

impl PoolFile {
    /// Reads a pool file. Errors name the key or line, and never quote the secret.
    pub fn load(path: &Path) -> Result<Self> {
        Self::read_file(path, None)
    }

    /// Like [`Self::load`], for a file of the pool of `trusted`, whose public key it gets if it has none.
    pub fn load_with_public_key(path: &Path, trusted: &Credential) -> Result<Self> {
        Self::read_file(path, Some(trusted))
    }

    /// Like [`Self::load_with_public_key`], and stores the key in a file that lacks it. The file keeps its owner and mode.
    pub fn add_public_key(path: &Path, trusted: &Credential) -> Result<Self> {
        let pool_file = Self::load_with_public_key(path, trusted)?;
        if Self::load(path).is_err() {
            let text = pool_file.encode_text(path)?;
            let replace_file = || replace_file(&path.canonicalize()?, text.as_bytes(), Some(path.metadata()?));
            replace_file().map_err(|error| describe_io_error("add `public_key` to pool file", path, error))?;
        }
        Ok(pool_file)
    }

    /// Returns whether `path` holds a server or administrator key, even if it has no `public_key`.
    pub fn has_administrator_rights(path: &Path) -> bool {
        let document = Self::read_text(path).ok().and_then(|text| toml::from_str::<Document>(&text).ok());
        document.is_some_and(|document| matches!(document.credential.role, RoleName::Server | RoleName::Administrator))
    }

    fn read_text(path: &Path) -> Result<String> {
        let mut text = String::new();
        File::open(path)
            .and_then(|file| DecodeReaderBytes::new(file).take(POOL_FILE_BYTES_MAX + 1).read_to_string(&mut text))
            .map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => Error::NotFound(format!("pool file {}", describe_path(path))),
                _ => describe_io_error("read pool file", Path::new(&describe_path(path)), error),
            })?;
        Ok(text)
    }

    fn read_file(path: &Path, trusted: Option<&Credential>) -> Result<Self> {
        Self::parse_text(&Self::read_text(path)?, trusted).map_err(|reason| {
            Error::InvalidArgument(format!("pool file {}: {}", path.display(), redact_secrets(&reason)))
        })
    }

    /// Appends those of `addresses` that `servers` lacks.
    pub fn add_servers(&mut self, addresses: impl IntoIterator<Item = String>) {
        for address in addresses {
            if !self.servers.contains(&address) {
                self.servers.push(address);
            }
        }
    }

    /// Writes the file atomically and durably, with mode 0600.
    pub fn save(&self, path: &Path) -> Result<()> {
        write_private_file(path, self.encode_text(path)?.as_bytes())
            .map_err(|error| describe_io_error("write pool file", path, error))
    }

    fn encode_text(&self, path: &Path) -> Result<String> {
        let document = Document {
            pool: self.credential.claims.pool.to_string(),
            servers: self.servers.clone(),
            secret: hex::encode(self.credential.secret.0),
            container_nonce: self.credential.container_nonce.map(|nonce| hex::encode(nonce.to_be_bytes())),
            public_key: Some(hex::encode(*self.credential.public_key)),
            credential: ClaimsTable::new(self.credential.claims),
            issuer: self.credential.issuer.map(ClaimsTable::new),
        };
        let text = toml::to_string_pretty(&document)
            .map_err(|error| Error::InvalidArgument(format!("cannot encode pool file {}: {error}", path.display())))?;
        Ok([POOL_FILE_COMMENT, &text].concat())
    }

    fn parse_text(text: &str, trusted: Option<&Credential>) -> Result<Self, String> {
        if text.len() as u64 > POOL_FILE_BYTES_MAX {
            return Err(format!("the file exceeds {POOL_FILE_BYTES_MAX} bytes"));
        }
        // The `Display` form of a TOML error quotes the source line, which can be the secret.
        let document: Document = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line_number = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            format!("line {line_number}: {}", error.message())
        })?;
        let pool = PoolId(u128::from_be_bytes(parse_hexadecimal("pool", &document.pool)?));
        let nonce_bytes =
            document.container_nonce.map(|text| parse_hexadecimal("container_nonce", &text)).transpose()?;
        if let Some(expected) = trusted.map(|trusted| trusted.claims.pool).filter(|&expected| expected != pool) {
            return Err(format!("it belongs to pool {pool}, but the credential in use belongs to pool {expected}"));
        }
        let claims = document.credential.parse_claims(pool)?;
        let issuer = document.issuer.map(|issuer| issuer.parse_claims(pool)).transpose()?;
        let secret = Secret(parse_hexadecimal::<SECRET_BYTES>("secret", &document.secret)?);
        let public_key = match (&document.public_key, trusted) {
            _ if claims.role == Role::Server => secret.derive_signing_key().verifying_key().into(),
            (Some(text), _) => parse_public_key(text)?.into(),
            (None, Some(trusted)) => trusted.public_key.clone(),
            (None, None) => {
                return Err(format!(
                    "it has no `public_key` to verify the servers; {}",
                    claims.describe_registration()
                ));
            }
        };
        let credential =
            Credential { claims, issuer, container_nonce: nonce_bytes.map(u64::from_be_bytes), secret, public_key };
        Ok(Self { servers: document.servers, credential })
    }
}

/// A caller may have passed the file's text or its secret instead of `path`.
fn describe_path(path: &Path) -> String {
    let text = path.to_string_lossy();
    if (text.len() > QUOTED_PATH_BYTES_MAX || text.contains('\n')) && !path.exists() {
        return format!("<{} bytes, omitted because they may be the file's text; expected its path>", text.len());
    }
    redact_secrets(&text)
}

impl ClaimsTable {
    fn new(claims: Claims) -> Self {
        let (role, container) = match claims.role {
            Role::Server => (RoleName::Server, None),
            Role::Administrator => (RoleName::Administrator, None),
            Role::ReadWrite(container) => (RoleName::ReadWrite, Some(container.0)),
            Role::ReadOnly(container) => (RoleName::ReadOnly, Some(container.0)),
        };
        Self { id: claims.id.to_string(), role, container, expiry_unix_seconds: claims.expiry_unix_seconds }
    }

    fn parse_claims(self, pool: PoolId) -> Result<Claims, String> {
        let role = match (self.role, self.container.map(ContainerId)) {
            (RoleName::Server, None) => Role::Server,
            (RoleName::Administrator, None) => Role::Administrator,
            (RoleName::ReadWrite, Some(container)) => Role::ReadWrite(container),
            (RoleName::ReadOnly, Some(container)) => Role::ReadOnly(container),
            _ => return Err("`container` must be set if and only if `role` is read-write or read-only".to_owned()),
        };
        let id = CredentialId(u64::from_be_bytes(parse_hexadecimal("id", &self.id)?));
        Ok(Claims { pool, id, role, expiry_unix_seconds: self.expiry_unix_seconds })
    }
}

fn parse_public_key(text: &str) -> Result<VerifyingKey, String> {
    VerifyingKey::from_bytes(&parse_hexadecimal("public_key", text)?)
        .map_err(|_| "`public_key` is not an Ed25519 key".to_owned())
}

fn parse_hexadecimal<const LENGTH: usize>(key: &str, text: &str) -> Result<[u8; LENGTH], String> {
    let mut bytes = [0; LENGTH];
    hex::decode_to_slice(text, &mut bytes).map_err(|_| format!("`{key}` must be {} hexadecimal digits", 2 * LENGTH))?;
    Ok(bytes)
}

/// Replaces the file at `path` atomically and durably, with mode 0600.
pub fn write_private_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    replace_file(path, bytes, None)
}

/// The new file gets the owner and the mode in `metadata`.
fn replace_file(path: &Path, bytes: &[u8], metadata: Option<Metadata>) -> io::Result<()> {
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return Err(io::Error::other("the path exists and is not a regular file"));
    }
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    // A temporary file is created with mode 0600, so the secret is never readable by other users.
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    if let Some(metadata) = metadata {
        fchown(file.as_file(), Some(metadata.uid()), Some(metadata.gid()))?;
        file.as_file().set_permissions(metadata.permissions())?;
    }
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(directory)?.sync_all()
}

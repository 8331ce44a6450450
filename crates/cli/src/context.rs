//! The options that every command shares.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use epochstore_client::{Container, Pool, PoolFile};
use epochstore_local_cluster::POOL_FILE_NAME;

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// The pool file, with seed addresses and a credential
    #[arg(long, global = true, env = "EPOCHSTORE_POOL", hide_env_values = true, value_name = "FILE")]
    pub pool: Option<PathBuf>,
    /// Do not ask for confirmation on a terminal
    #[arg(long, short, global = true)]
    yes: bool,
}

impl Context {
    pub fn get_pool_path(&self) -> Result<&Path> {
        self.pool.as_deref().context("no pool is named: pass --pool FILE or set EPOCHSTORE_POOL")
    }

    pub fn load_pool_file(&self) -> Result<PoolFile> {
        Ok(PoolFile::load(self.get_pool_path()?)?)
    }

    /// Loads the server key file, and adds the addresses of `EPOCHSTORE_POOL` and of the pool file in its directory.
    /// `pool extend` does not update the key file, so all its own addresses may belong to retired servers.
    pub fn load_key_file(&self) -> Result<PoolFile> {
        let mut pool_file = self.load_pool_file()?;
        for other in self.load_related_files(&pool_file)? {
            pool_file.add_servers(other.servers);
        }
        Ok(pool_file)
    }

    /// Returns the file of `EPOCHSTORE_POOL`, and then the pool file beside `key_file`, if they belong to its pool.
    pub fn load_related_files(&self, key_file: &PoolFile) -> Result<Vec<PoolFile>> {
        let sibling_path = self.get_pool_path()?.with_file_name(POOL_FILE_NAME);
        let paths = std::env::var_os("EPOCHSTORE_POOL").map(PathBuf::from).into_iter().chain([sibling_path]);
        Ok(paths.filter_map(|path| PoolFile::load_with_public_key(&path, &key_file.credential).ok()).collect())
    }

    pub async fn connect_pool(&self) -> Result<Pool> {
        Ok(Pool::connect(self.get_pool_path()?).await?)
    }

    pub async fn open_container(&self, name: &str) -> Result<Container> {
        Ok(self.connect_pool().await?.open_container(name).await?)
    }

    /// Fails unless the user agrees to a destructive `action`. Scripts have no terminal, and are not asked.
    pub fn confirm_action(&self, action: &str) -> Result<()> {
        if self.yes || !io::stdin().is_terminal() || !io::stderr().is_terminal() {
            return Ok(());
        }
        eprint!("{action}? [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "cancelled; nothing was changed");
        Ok(())
    }
}

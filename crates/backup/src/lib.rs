//! Online, incremental backups of whole containers. `docs/operations/backups.md` is the manual, and
//! `docs/internals/archive-format.md` describes the files.
//!
//! A **backup set** is a directory with the numbered backups of one container. A backup is an archive with a delta of the
//! container's arrays, values and files, and names the archives of its checkpoints, which the backups of a set share.
//!
//! | module | job |
//! |---|---|
//! | `contents` | the description and the records of a backup |
//! | `set` | the directory: listing and verification |
//! | `prune` | removes what the last backups do not need |
//! | `snapshots` | the snapshots that keep the source of a backup |
//! | `plan` | the division of a delta among files |
//! | `create` | begins, resumes and completes backups |
//! | `restore` | fills a new container, and then gives it its name |

mod contents;
mod create;
mod plan;
mod prune;
mod restore;
mod set;
mod snapshots;

pub use create::create_backup;
pub use epochstore_archive::Progress;
pub use restore::{RestoreOptions, restore_backup};
pub use set::{BackupInfo, BackupSet, BackupState};

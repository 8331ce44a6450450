//! Opens the data directories in parallel, and gives up on those whose device hangs.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use epochstore_protocol::{Error, RecoveredReplica, Result};
use epochstore_storage::{Target, TargetOptions};
use rustix::fs::{Mode, OFlags};

use super::ownership::check_pool_entry;

/// A recovery takes as long as it needs, while its device ends each small write within this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);

type Recovery = Result<(Target, Vec<RecoveredReplica>)>;

/// Returns one result per element of `options`.
pub(super) fn open_targets(options: Vec<TargetOptions>) -> Vec<(PathBuf, Recovery)> {
    let directories: Vec<_> = options.iter().map(|options| options.directory.clone()).collect();
    let (sender, receiver) = mpsc::channel();
    for (index, options) in options.into_iter().enumerate() {
        let sender = sender.clone();
        thread::spawn(move || {
            drop(sender.send((index, check_pool_entry(&options).and_then(|()| Target::open(options)))))
        });
    }
    let mut results: Vec<Option<Recovery>> = directories.iter().map(|_| None).collect();
    let mut probes: Vec<Option<JoinHandle<_>>> = directories.iter().map(|_| None).collect();
    while results.iter().any(Option::is_none) {
        if let Ok((index, result)) = receiver.recv_timeout(PROBE_TIMEOUT) {
            results[index].get_or_insert(result);
            continue;
        }
        for ((result, probe), directory) in results.iter_mut().zip(&mut probes).zip(directories.clone()) {
            if probe.as_ref().is_none_or(JoinHandle::is_finished) {
                *probe = Some(thread::spawn(move || write_nameless_file(&directory)));
            } else {
                result.get_or_insert(Err(Error::Io(format!("the device has made no progress for {PROBE_TIMEOUT:?}"))));
            }
        }
    }
    directories.into_iter().zip(results.into_iter().flatten()).collect()
}

fn write_nameless_file(directory: &Path) -> io::Result<()> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let mut file = File::from(rustix::fs::open(directory, flags, Mode::WUSR)?);
    file.write_all(&[0])?;
    file.sync_data()
}

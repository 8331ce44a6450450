//! The thread that writes a voter's log file.
//!
//! All appends that are queued together share one `fdatasync`. The file is extended with zeros ahead of its end, so
//! that most of those calls have no file system metadata to commit. Any error is final.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;

use crate::files::{preallocate_file, remove_file, replace_file};

const PREALLOCATION_BYTES: u64 = 256 << 10;

pub(super) enum Write {
    Append(Vec<u8>),
    /// Replaces the whole file. It must precede the first `Append`.
    Replace(Vec<u8>),
    /// Removes the file, and refuses all later writes.
    Remove,
}

type QueuedWrite = (Write, Box<dyn FnOnce(io::Result<()>) + Send>);

pub(super) struct LogFile {
    /// Its length is bounded by openraft's queues. Dropping the sender ends the thread.
    writer: Option<(mpsc::Sender<QueuedWrite>, JoinHandle<()>)>,
}

impl LogFile {
    pub fn start(path: PathBuf) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new().name("pool-log".into()).spawn(move || run_writer(&path, &receiver))?;
        Ok(Self { writer: Some((sender, thread)) })
    }

    /// Writes become durable in submission order.
    pub fn submit_write(&self, write: Write, on_durable: impl FnOnce(io::Result<()>) + Send + 'static) {
        if let Some((sender, _)) = &self.writer
            && let Err(mpsc::SendError((_, on_durable))) = sender.send((write, Box::new(on_durable)))
        {
            on_durable(Err(io::Error::other("the log writer has stopped")));
        }
    }
}

impl Drop for LogFile {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            // A panic of the thread has been printed already.
            let _ = thread.join();
        }
    }
}

struct OpenFile {
    file: File,
    end_offset: u64,
    allocated_bytes: u64,
}

fn run_writer(path: &Path, receiver: &mpsc::Receiver<QueuedWrite>) {
    let mut file = None;
    let mut failure = None;
    while let Ok(first) = receiver.recv() {
        let (writes, callbacks): (Vec<_>, Vec<_>) = [first].into_iter().chain(receiver.try_iter()).unzip();
        let is_removal = writes.iter().any(|write| matches!(write, Write::Remove));
        let result = match &failure {
            Some(message) => Err(String::clone(message)),
            None => write_batch(path, &mut file, writes).map_err(|error| format!("{}: {error}", path.display())),
        };
        failure = result.clone().err().or(is_removal.then(|| format!("{} is removed", path.display())));
        callbacks.into_iter().for_each(|on_durable| on_durable(result.clone().map_err(io::Error::other)));
    }
}

fn write_batch(path: &Path, file: &mut Option<OpenFile>, writes: Vec<Write>) -> io::Result<()> {
    let mut appended = Vec::new();
    for write in writes {
        match write {
            Write::Append(bytes) => appended.extend(bytes),
            Write::Replace(contents) => {
                appended.clear();
                let replaced = replace_file(path, &contents, PREALLOCATION_BYTES)?;
                let allocated_bytes = replaced.metadata()?.len();
                *file = Some(OpenFile { file: replaced, end_offset: contents.len() as u64, allocated_bytes });
            }
            Write::Remove => return remove_file(path),
        }
    }
    if appended.is_empty() {
        return Ok(());
    }
    let file = file.as_mut().ok_or_else(|| io::Error::other("an append precedes the creation of the file"))?;
    file.file.write_all_at(&appended, file.end_offset)?;
    file.end_offset += appended.len() as u64;
    if file.end_offset > file.allocated_bytes {
        file.allocated_bytes = preallocate_file(&file.file, file.end_offset + PREALLOCATION_BYTES)?;
    }
    file.file.sync_data()
}

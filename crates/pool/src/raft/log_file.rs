//! The thread that writes a voter's log file.
//!
//! All appends that are queued together share one `fdatasync`. The file is extended with zeros ahead of its end, so
//! that most of those calls have no file system metadata to commit. Any error is final, unless the file moves to another
//! device.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;

use crate::directory::NodeDirectory;
use crate::files::{preallocate_file, remove_file, replace_file};

pub(crate) const LOG_FILE_NAME: &str = "raft-log";
const PREALLOCATION_BYTES: u64 = 256 << 10;

pub(super) enum Write {
    Append(Vec<u8>),
    /// Replaces the whole file. It must precede the first `Append`.
    Replace(Vec<u8>),
    /// Removes the file, and refuses all later writes.
    Remove,
}

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;
/// One for each unfinished write, in order. The thread does not own them, because its device may hang.
type Callbacks = Arc<Mutex<VecDeque<Callback>>>;

pub(super) struct LogFile {
    /// Its length is bounded by openraft's queues. Dropping the sender ends the thread.
    writer: Option<(mpsc::Sender<Write>, JoinHandle<()>)>,
    callbacks: Callbacks,
    is_removed: bool,
}

impl LogFile {
    pub fn start(directory: &NodeDirectory) -> io::Result<Self> {
        let ((sender, receiver), callbacks) = (mpsc::channel(), Callbacks::default());
        let (path, directory, thread_callbacks) = (directory.get_path(), directory.clone(), callbacks.clone());
        let builder = std::thread::Builder::new().name("pool-log".into());
        let thread = builder.spawn(move || run_writer(&directory, &path, &receiver, &thread_callbacks))?;
        Ok(Self { writer: Some((sender, thread)), callbacks, is_removed: false })
    }

    /// Writes become durable in submission order.
    pub fn submit_write(&mut self, write: Write, on_durable: impl FnOnce(io::Result<()>) + Send + 'static) {
        self.is_removed |= matches!(write, Write::Remove);
        let mut callbacks = self.callbacks.lock();
        if self.writer.as_ref().is_some_and(|(sender, _)| sender.send(write).is_ok()) {
            callbacks.push_back(Box::new(on_durable));
        } else {
            on_durable(Err(io::Error::other("the log writer has stopped")));
        }
    }

    /// Continues at the current path of `directory`. `contents` include all submitted writes, which complete with them.
    pub fn move_file(&mut self, directory: &NodeDirectory, contents: Vec<u8>) -> io::Result<()> {
        let mut previous = std::mem::replace(self, Self::start(directory)?);
        // Its thread may hang, so it is not joined.
        previous.writer = None;
        let callbacks = std::mem::take(&mut *previous.callbacks.lock());
        self.submit_write(if previous.is_removed { Write::Remove } else { Write::Replace(contents) }, |result| {
            report_result(callbacks, result.map_err(|error| error.to_string()));
        });
        Ok(())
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

fn run_writer(
    directory: &NodeDirectory,
    directory_path: &Path,
    receiver: &mpsc::Receiver<Write>,
    callbacks: &Callbacks,
) {
    let (path, mut file, mut failure) = (directory_path.join(LOG_FILE_NAME), None, None);
    while let Ok(first) = receiver.recv() {
        let writes: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
        let (write_count, is_removal) = (writes.len(), writes.iter().any(|write| matches!(write, Write::Remove)));
        let result = match &failure {
            Some(message) => Err(String::clone(message)),
            None => write_batch(&path, &mut file, writes).map_err(|error| format!("{}: {error}", path.display())),
        };
        if result.is_err() && failure.is_none() && directory.detect_device_failure(directory_path) {
            // `move_file` completes these writes and all later ones.
            return receiver.iter().for_each(drop);
        }
        failure = result.clone().err().or(is_removal.then(|| format!("{} is removed", path.display())));
        let finished = std::iter::from_fn(|| callbacks.lock().pop_front()).take(write_count);
        report_result(finished, result);
    }
}

fn report_result(callbacks: impl IntoIterator<Item = Callback>, result: Result<(), String>) {
    callbacks.into_iter().for_each(|on_durable| on_durable(result.clone().map_err(io::Error::other)));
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

//! The thread that writes a voter's log file.
//!
//! All appends that are queued together share one `fdatasync`. The file is extended with zeros ahead of its end, so
//! that most of those calls have no file system metadata to commit. Any error is final, unless the file moves to another
//! device.
//!
//! A second `fdatasync` covers the watermark at the start of the file, which tells damage from a torn append.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;

use crate::directory::NodeDirectory;
use crate::files::{encode_watermark, preallocate_file, remove_file, replace_file};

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

impl OpenFile {
    fn create(path: &Path, contents: &[u8]) -> io::Result<Self> {
        let contents = [&encode_watermark(contents.len() as u64), contents].concat();
        let file = replace_file(path, &contents, PREALLOCATION_BYTES)?;
        Ok(Self { end_offset: contents.len() as u64, allocated_bytes: file.metadata()?.len(), file })
    }

    /// Appends `bytes` durably to the file at `path`, also if another process has replaced that with a copy.
    fn append_bytes(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.end_offset)?;
        self.end_offset += bytes.len() as u64;
        if self.end_offset > self.allocated_bytes {
            self.allocated_bytes = preallocate_file(&self.file, self.end_offset + PREALLOCATION_BYTES)?;
        }
        self.file.sync_data()?;
        let start_offset = encode_watermark(0).len() as u64;
        self.file.write_all_at(&encode_watermark(self.end_offset - start_offset), 0)?;
        self.file.sync_data()?;
        if path.metadata().ok().map(|named| named.ino()) != Some(self.file.metadata()?.ino()) {
            let mut contents = vec![0; (self.end_offset - start_offset) as usize];
            self.file.read_exact_at(&mut contents, start_offset)?;
            *self = Self::create(path, &contents)?;
        }
        Ok(())
    }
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
                *file = Some(OpenFile::create(path, &contents)?);
            }
            Write::Remove => return remove_file(path),
        }
    }
    if appended.is_empty() {
        return Ok(());
    }
    let file = file.as_mut().ok_or_else(|| io::Error::other("an append precedes the creation of the file"))?;
    file.append_bytes(path, &appended)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::files::{append_record, encode_file, read_records};

    fn encode_record(value: u8) -> Vec<u8> {
        let mut bytes = Vec::new();
        append_record(&mut bytes, &value);
        bytes
    }

    #[test]
    fn damage_to_an_acknowledged_record_yields_no_prefix_but_a_torn_append_does() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut file) = (directory.path().join(LOG_FILE_NAME), None);
        write_batch(&path, &mut file, vec![Write::Replace(encode_file(&1u8)), Write::Append(encode_record(2))])
            .unwrap();
        let contents = fs::read(&path).unwrap();
        let last_offset = contents.iter().rposition(|&byte| byte != 0).unwrap();
        for offset in 0..last_offset + 8 {
            let mut damaged = contents.clone();
            damaged[offset] ^= 1;
            fs::write(&path, damaged).unwrap();
            let expected: &[u8] = if offset <= last_offset { &[] } else { &[1, 2] };
            assert_eq!(read_records::<u8>(&path).unwrap(), expected, "offset={offset}");
        }
    }

    #[test]
    fn appends_survive_the_replacement_of_the_file_by_a_copy() {
        let directory = tempfile::tempdir().unwrap();
        let (path, copy_path, mut file) = (directory.path().join(LOG_FILE_NAME), directory.path().join("copy"), None);
        write_batch(&path, &mut file, vec![Write::Replace(encode_file(&1u8))]).unwrap();
        fs::copy(&path, &copy_path).unwrap();
        fs::rename(copy_path, &path).unwrap();
        (2..4).for_each(|value| write_batch(&path, &mut file, vec![Write::Append(encode_record(value))]).unwrap());
        assert_eq!(read_records::<u8>(&path).unwrap(), [1, 2, 3]);
    }
}

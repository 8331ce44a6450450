//! Parses the CSV form of a trace.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use encoding_rs_io::DecodeReaderBytes;
use epochstore_protocol::NAME_BYTES_MAX;

use crate::trace::{Access, Control, ROW_BYTES_MAX, Trace};

const COLUMN_NAMES: [&str; 7] = ["phase", "rank", "op", "array", "offset", "length", "snapshot"];
const READ_BUFFER_BYTES: usize = 1 << 20;

/// In the order of [`COLUMN_NAMES`].
#[derive(Clone, Copy)]
enum Column {
    Phase,
    Rank,
    Operation,
    Array,
    Offset,
    Length,
    Snapshot,
}

/// The index in a record of each column.
type ColumnIndexes = [usize; COLUMN_NAMES.len()];

impl Trace {
    /// Loads a CSV file with the header `phase,rank,op,array,offset,length,snapshot`.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::parse(File::open(path)?);
        load().with_context(|| format!("cannot load trace {}", path.display()))
    }

    pub(crate) fn parse(input: impl Read) -> Result<Self> {
        // With LF as the only terminator and one after the last record, the reader is always on the line after a
        // record. A CR is trimmed with the other white space.
        let mut reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .terminator(Terminator::Any(b'\n'))
            .buffer_capacity(READ_BUFFER_BYTES)
            .from_reader(DecodeReaderBytes::new(input).chain(&b"\n"[..]));
        let (mut trace, mut record, mut header) = (Self::default(), ByteRecord::new(), None);
        while reader.read_byte_record(&mut record)? {
            if record.iter().all(|field| field.trim_ascii().is_empty()) {
                continue;
            }
            let line = u32::try_from(reader.position().line() - 1).context("a trace can have at most 2^32 lines")?;
            let result = match &header {
                None => parse_header(&record).map(|indexes| header = Some((indexes, record.len()))),
                Some((indexes, field_count)) => {
                    Fields { record: &record, indexes }.add_to(&mut trace, line, *field_count)
                }
            };
            result.map_err(|error| anyhow!("line {line}: {error}"))?;
        }
        ensure!(header.is_some(), "the file is empty; expected the header {}", COLUMN_NAMES.join(","));
        Ok(trace)
    }
}

fn parse_header(record: &ByteRecord) -> Result<ColumnIndexes> {
    let bytes = record.as_slice();
    ensure!(!bytes.contains(&0), "the encoding must be UTF-8, or UTF-16 with a byte order mark");
    if record.len() == 1
        && let Some(&separator) = bytes.iter().find(|byte| b";\t|".contains(byte))
    {
        bail!("the header's separator is {:?}; expected commas", char::from(separator));
    }
    // Such a file is one record, which would pass as a header with further columns and no rows.
    ensure!(
        record.iter().rev().skip(1).all(|field| !field.contains(&b'\r')),
        "the lines end with CR alone; expected LF or CRLF"
    );
    let mut indexes = ColumnIndexes::default();
    for (index, name) in indexes.iter_mut().zip(COLUMN_NAMES) {
        *index =
            record.iter().position(|field| field.trim_ascii().eq_ignore_ascii_case(name.as_bytes())).with_context(
                || format!("the header lacks the column {name:?}; expected the header {}", COLUMN_NAMES.join(",")),
            )?;
    }
    Ok(indexes)
}

struct Fields<'a> {
    record: &'a ByteRecord,
    indexes: &'a ColumnIndexes,
}

impl Fields<'_> {
    fn add_to(&self, trace: &mut Trace, line: u32, header_field_count: usize) -> Result<()> {
        if let Some(extra) = self.record.iter().skip(header_field_count).find(|field| !field.trim_ascii().is_empty()) {
            bail!("the value {:?} is beyond the header's {header_field_count} columns", String::from_utf8_lossy(extra));
        }
        let phase = self.parse_integer(Column::Phase)?;
        let operation = self.get_text(Column::Operation)?;
        let is = |name: &str| operation.eq_ignore_ascii_case(name);
        if is("write") || is("read") {
            let (rank, array) = (self.parse_integer(Column::Rank)?, self.get_name(Column::Array)?);
            let (offset, length) = (self.parse_integer(Column::Offset)?, self.parse_integer(Column::Length)?);
            ensure!((1..=ROW_BYTES_MAX).contains(&length), "length must be 1 to {ROW_BYTES_MAX} bytes, got {length}");
            let end = offset
                .checked_add(length)
                .with_context(|| format!("offset={offset} plus length={length} exceeds 64 bits"))?;
            let access = match (is("write"), self.get_text(Column::Snapshot)?) {
                (true, "") => Access::Write,
                (true, snapshot) => bail!("a write takes no snapshot, got {snapshot:?}"),
                (false, "") => Access::ReadLatest,
                (false, snapshot) => Access::ReadSnapshot(trace.snapshot_names.intern_name(snapshot)),
            };
            trace.add_row(line, phase, rank, access, array, offset..end);
        } else if is("snapshot") {
            trace.add_control(line, phase, Control::Snapshot(self.get_name(Column::Snapshot)?.into()));
        } else if is("delete_snapshot") {
            trace.add_control(line, phase, Control::DeleteSnapshot(self.get_name(Column::Snapshot)?.into()));
        } else if is("delete_array") {
            trace.add_control(line, phase, Control::DeleteArrays(vec![self.get_name(Column::Array)?.into()]));
        } else {
            bail!("op must be write, read, snapshot, delete_snapshot or delete_array, got {operation:?}");
        }
        Ok(())
    }

    /// Returns a trimmed field. Missing trailing fields are empty.
    fn get_text(&self, column: Column) -> Result<&str> {
        let bytes = self.record.get(self.indexes[column as usize]).unwrap_or_default().trim_ascii();
        str::from_utf8(bytes)
            .map_err(|_| anyhow!("{} must be UTF-8, got \"{}\"", COLUMN_NAMES[column as usize], bytes.escape_ascii()))
    }

    fn get_name(&self, column: Column) -> Result<&str> {
        let name = self.get_text(column)?;
        ensure!(
            (1..=NAME_BYTES_MAX).contains(&name.len()),
            "{} must be a name of 1 to {NAME_BYTES_MAX} bytes, got {name:?}",
            COLUMN_NAMES[column as usize]
        );
        Ok(name)
    }

    fn parse_integer(&self, column: Column) -> Result<u64> {
        let text = self.get_text(column)?;
        text.parse()
            .map_err(|_| anyhow!("{} must be an unsigned 64-bit integer, got {text:?}", COLUMN_NAMES[column as usize]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "phase,rank,op,array,offset,length,snapshot\n";

    #[test]
    fn spreadsheet_export_is_accepted() {
        let text = "\u{feff}Rank,PHASE,op,array,offset,length,snapshot\r\n\r\n,,,,,,\r\n\
                    7, 2 ,Read,\"a,b\",5,1,\"s\"\r\n9,1,WRITE,c,1099511627776,67108864\r\n,1,snapshot,,,,s";
        let trace = Trace::parse(text.as_bytes()).unwrap();
        let rows: Vec<_> = trace.iter_rows().map(|row| (row.line, row.get_access(), row.get_range())).collect();
        assert_eq!(rows, [(5, Access::Write, 1 << 40..(1 << 40) + (64 << 20)), (4, Access::ReadSnapshot(0), 5..6)]);
        assert_eq!((trace.get_rank_count(), trace.array_names.get_name(0)), (2, "a,b"));
        assert_eq!(trace.phases[&1].controls, [(6, Control::Snapshot("s".into()))]);
        trace.check_snapshot_names([].into()).unwrap();
    }

    #[test]
    fn utf16_is_decoded_and_other_separators_are_named() {
        let text = format!("\u{feff}{HEADER}0,0,write,é,0,1,\n");
        let bytes: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(Trace::parse(&bytes[..]).unwrap().array_names.names, ["é"]);
        assert!(Trace::parse(&bytes[2..]).unwrap_err().to_string().contains("byte order mark"));
        for separator in [";", "\t", "|"] {
            let message = Trace::parse(text.replace(',', separator).as_bytes()).unwrap_err().to_string();
            assert!(message.contains("separator"), "{message}");
        }
    }

    #[test]
    fn malformed_rows_name_the_line_and_the_value() {
        for (row, expected) in [
            ("0,0,append,a,0,1,", "\"append\""),
            ("0,-1,write,a,0,1,", "rank must be an unsigned 64-bit integer, got \"-1\""),
            ("0,0,write,a,0,0,", "got 0"),
            ("0,0,read,a,0,67108865,", "got 67108865"),
            ("0,0,write,a,18446744073709551615,1,", "offset=18446744073709551615"),
            ("0,0,write,,0,1,", "array must be a name"),
            ("0,0,write,a,0", "length must be"),
            ("0,0,write,a,0,1,s", "no snapshot"),
            ("0,0,write,a,0,1,,x", "\"x\""),
            ("0,0,snapshot,0,0,0,", "snapshot must be a name"),
        ] {
            let message = Trace::parse(format!("{HEADER}\n{row}").as_bytes()).unwrap_err().to_string();
            assert!(message.starts_with("line 3: ") && message.contains(expected), "{message}");
        }
        assert!(Trace::parse(&b"0,0,write,a,0,1,"[..]).unwrap_err().to_string().contains("header"));
        let cr_text = format!("{HEADER}0,0,write,a,0,1,\n").replace('\n', "\r");
        assert!(Trace::parse(cr_text.as_bytes()).unwrap_err().to_string().contains("CR alone"));
        assert!(Trace::parse(&b""[..]).unwrap_err().to_string().contains("empty"));
    }

    #[test]
    fn snapshot_names_are_checked_against_the_phase_order() {
        for (rows, expected) in [
            ("0,0,snapshot,,,,s\n0,0,read,a,0,1,s", "line 3: snapshot \"s\" does not exist at the start of phase 0"),
            ("0,0,snapshot,,,,s\n1,0,snapshot,,,,s", "line 3: snapshot \"s\" already exists"),
            ("0,0,delete_snapshot,,,,s", "line 2: snapshot \"s\" does not exist"),
            ("0,0,snapshot,,,,old", "use another --container"),
        ] {
            let trace = Trace::parse(format!("{HEADER}{rows}").as_bytes()).unwrap();
            let message = trace.check_snapshot_names(["old"].into()).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}

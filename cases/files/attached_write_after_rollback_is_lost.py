"""A write through an attached file handle that `close` has acknowledged must be visible, also after a rollback.

Rank 0 opens a file, exports it and closes its own handle. The container is rolled back to a snapshot that has the file and
precedes the export. The attached rank then writes beyond the first chunk, and closes successfully.
The control takes the snapshot after the export.
Promises: FS1, FS2, FS8 (truncated bytes never reappear), B3. Kind: plain use.
"""

from files_support import FILE_CREATE, FILE_WRITE, CFileSystem, LibraryError
from support import IS_CONTROL, MIB, assert_true, run_case

CHUNK_BYTES, OFFSET, DATA = MIB, 3 * MIB, b"acknowledged"


def check_behaviour(pool):
    run, owner_tree, rank_tree = pool.open_run(), CFileSystem(), CFileSystem()
    file = owner_tree.open_file("restart", FILE_WRITE | FILE_CREATE, CHUNK_BYTES)
    owner_tree.write_file(file, 0, b"header")
    owner_tree.sync_file(file)
    if not IS_CONTROL:
        run.create_snapshot("before")
    attached_file = rank_tree.attach_file(owner_tree.export_file(file))
    owner_tree.close_file(file)
    if IS_CONTROL:
        run.create_snapshot("before")
    run.roll_back("before")
    try:
        rank_tree.write_file(attached_file, OFFSET, DATA)
        rank_tree.close_file(attached_file)
    except LibraryError as error:
        return f"the write is refused: {error}"

    tree = CFileSystem()
    file = tree.open_file("restart", FILE_WRITE)
    size = tree.get_file_size(file)
    tree.set_file_size(file, 0)
    tree.set_file_size(file, 4 * MIB)
    revived_data = tree.read_file(file, OFFSET, len(DATA))
    problems = [f"size={size} instead of {OFFSET + len(DATA)} after the close"] * (size != OFFSET + len(DATA))
    problems += [f"after a truncation to 0 and an extension, the file has {revived_data!r}"] * any(revived_data)
    assert_true(not problems, "; ".join(problems))
    return "the write counts in the size, and a truncation removes it"


if __name__ == "__main__":
    run_case(check_behaviour)

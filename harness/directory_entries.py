"""The loss of directory entries at a power loss.

ext4 commits all directory changes with any `fsync`, which POSIX does not promise. directory_recorder.c therefore
records each directory's entries at its `fsync`, so that later creations and renames can be reverted.
"""

import ctypes
import os
import shutil
from pathlib import Path

from harness.compilers import compile_harness_source


def parse_entries(text: str) -> dict[str, str]:
    """Return the name of each file handle."""
    return dict(line.split(" ", 1) for line in text.splitlines())


class DirectoryRecorder:
    """Records the `fsync` calls of the processes that have `environment`."""

    def __init__(self) -> None:
        self.reverted_entry_count = 0
        self.listing_directory = Path("listings").absolute()
        self.listing_directory.mkdir()
        library_path = str(compile_harness_source("directory_recorder.c", "recorder.so", "-shared", "-fPIC"))
        self.library = ctypes.CDLL(library_path)
        self.library.list_entries.restype = ctypes.c_char_p
        variables = {"LD_PRELOAD": library_path, "MOCK_LISTING_DIRECTORY": str(self.listing_directory)}
        self.environment = os.environ | variables

    def get_listing_path(self, directory: Path) -> Path:
        return self.listing_directory / str(directory).replace("/", "_")

    def record_tree(self, root: Path) -> None:
        """Treat the current entries below `root` as durable."""
        for directory in root.glob("**/"):
            self.get_listing_path(directory).write_bytes(self.library.list_entries(bytes(directory)))

    def revert_entries(self, directory: Path) -> None:
        """Revert creations and renames since each directory's last `fsync`. Deletions and replacements persist."""
        listing_path = self.get_listing_path(directory)
        durable_names = parse_entries(listing_path.read_text()) if listing_path.exists() else {}
        current_names = parse_entries(self.library.list_entries(bytes(directory)).decode())
        replaced_names = {name for handle, name in durable_names.items() if handle not in current_names}
        handles = [
            handle
            for handle, name in current_names.items()
            if durable_names.get(handle) != name and name not in replaced_names
        ]
        self.reverted_entry_count += len(handles)
        # The temporary names let an exchange be reverted.
        for path in [(directory / current_names[handle]).rename(directory / handle) for handle in handles]:
            if path.name in durable_names:
                path.rename(directory / durable_names[path.name])
            elif path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        for path in filter(Path.is_dir, directory.iterdir()):
            self.revert_entries(path)

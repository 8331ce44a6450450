"""Checks that synced bytes and names of files are durable, and that a rename replaces a file as a whole."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from audit.history import Call, Violation, select_calls
from audit.payload import matches_tag


def check_files(calls: list[Call]) -> Iterator[Violation]:
    updates_by_path: dict[str, list[Call]] = defaultdict(list)
    for update in select_calls(calls, "sync_file", "rename_file"):
        # A failed sync may have stored a part of its bytes, but a refused rename has no effect.
        if update.kind == "sync_file" or update.is_acknowledged or update.is_undecided:
            updates_by_path[update.arguments["path"]].append(update)
    renames_by_source = {call.arguments["source"]: call for call in select_calls(calls, "rename_file")}
    for read in select_calls(calls, "read_file"):
        if not read.is_acknowledged:
            continue
        path = read.arguments["path"]
        # Only the writer and the final reader read a path, so no acknowledged update overlaps a read.
        updates = [update for update in updates_by_path[path] if update.start_time < read.start_time]
        if updates and updates[0].kind == "sync_file":
            yield from _check_synced_file(read, updates, renames_by_source.get(path))
        else:
            yield from _check_replaced_file(read, updates)


def _has_contents(read: Call, update: Call) -> bool:
    """Return whether the file begins with the bytes of `update`."""
    length, tag = update.arguments["length"], update.arguments["tag"]
    return bool(read.result) and read.result["length"] >= length and matches_tag(read.result["runs"], 0, length, tag)


def _check_synced_file(read: Call, syncs: list[Call], rename: Call | None) -> Iterator[Violation]:
    acknowledged = [sync for sync in syncs if sync.is_acknowledged]
    if not read.result:
        if acknowledged and not (rename and (rename.is_acknowledged or rename.is_undecided)):
            yield Violation("file", "the file is missing", read)
    elif rename and rename.is_acknowledged:
        yield Violation("file", "the source exists after its rename", read)
    elif acknowledged and not _has_contents(read, acknowledged[-1]):
        yield Violation("file", f"the synced bytes 0..{acknowledged[-1].arguments['length']} differ", read)
    elif read.result["length"] > syncs[-1].arguments["length"]:
        yield Violation("file", "the file is longer than its writes", read)


def _check_replaced_file(read: Call, renames: list[Call]) -> Iterator[Violation]:
    latest = [rename for rename in renames if rename.is_acknowledged][-1:]
    candidates = latest + [rename for rename in renames if rename.is_undecided]
    if (read.result or latest) and not any(
        _has_contents(read, rename) and read.result["length"] == rename.arguments["length"] for rename in candidates
    ):
        yield Violation("file", "the target differs from the source of its latest rename", read)

# Concurrent writes to one Zarr chunk

**Problem.** Zarr writes part of a chunk with `get`, a merge and `set`. With 16 threads on one chunk, every call succeeded
and most elements were lost. The store has conditional commits, but Zarr's `Store` interface does not say which `get`
belongs to which `set`.

| option | outcome |
|---|---|
| Remember each key's last read epoch in the store | Threads share a store, so one thread's read validates another's stale write. An old plain read would also fail a later whole overwrite. |
| A context variable or the current task | Zarr 3.1.6 runs the `get` and the `set` in sibling tasks. |
| A codec pipeline of our own | It is selected by process-wide configuration, so it would affect other stores. |
| A lock per chunk | A writer would wait for a peer. |
| The calling `StorePath` | Zarr creates one per chunk and operation, and both reads and writes through it. **Chosen.** |

The others were rejected from Zarr's source, without being built. The store finds the `StorePath` on the call stack, which
also works through wrapping stores. That depends on how Zarr is written, so `test_zarr.py` checks the outcome for chunks,
shards and format 2. The deletion of a chunk that has become all fill is conditional too. A call that does not come from a
`StorePath` stays unconditional.

With 4 processes writing 32 single elements, 32 writes succeeded on separate chunks, 14 on one chunk and 21 on one shard
(one run each). Exactly the acknowledged ones were stored. The store cannot retry for the caller: it sees only encoded bytes.

**Conditions alone were not enough.** Five of xarray's backend tests then failed: they write unaligned Dask chunks with
`safe_chunks=False`, and expect no error. A process therefore orders its own updates of one key: a read that comes from
Zarr's write path waits for the previous update's write. The wait ends after 3 s, because batches of several chunks could
wait for each other. The condition still decides, so a timeout or a renamed function in Zarr causes an error and no loss.

## Metadata

**Problem.** Zarr writes a node's shape and attributes from the handle's copy. An append or an attribute update through an
older handle undid an acknowledged append. The write runs in a task of its own, so the stack does not show the handle.

| option | outcome |
|---|---|
| The last version that the store object read | Handles share a store, and consolidated ones never read the key. |
| Refuse a document whose shape shrinks | Two appends of equal length write identical documents. |
| A version field added to the document on reading | Only arrays of format 3 keep unknown fields. |
| Refuse every stale handle | A handle from consolidated metadata is stale however often it is reopened. |
| Wrap Zarr's methods: reload, write conditionally, repeat | **Chosen.** The others were rejected without being built. |

`resize` is refused for a stale shape, because xarray appends by resizing to the old length plus the new.
[Transactions](bugs/zarr/zarr-multi-key-updates.md) commit the documents and chunks of one operation together.

The same loss had two more paths: the creation of a node, and a write that covers an edge chunk up to the handle's old shape,
which Zarr treats as a whole chunk. Both are conditional now. Wrappers of `StorePath` and context variables have replaced
the inspection of the call stack.

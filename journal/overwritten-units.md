# Dropping and freeing overwritten pieces

## Problems

- The commit kept one of the streams with equal regions, by the last ticket of any variable with that footprint. An early
  initialization of one scalar therefore beat a later flushed put, if its rank went on to put another scalar.
- 48 flushed puts of one 16 MiB variable filled a pool of 768 MiB. No unit was freed before its checkpoint.

## Which stream is dropped

The options were reasoned through, and the last was built.

| option | defect |
|---|---|
| drop nothing | A scalar that 40,000 ranks put makes each reader load 40,000 tables. |
| one ticket range per footprint | Scalars between the fields give all ranks overlapping ranges, so nothing is dropped. |
| a directory per variable | 400 variables would no longer share their pages. |
| one ticket range per variable; keep an entry if any variable needs it | A reader may load a few hidden tables. |

An entry is dropped only if its last ticket precedes the first ticket of an equal one. Readers order the remaining pieces by
their own tickets. That rule is also safe beside partial overlaps, where the old one could drop nothing.

## Who frees a unit

- The commit alone is too late: the pool fills during the attempt. A handle alone misses other handles' overwrites. So both
  run one search, the commit only while one process can hold all pieces.
- Whole streams are too coarse: one live scalar would keep a stream of gigabytes. Whole pieces are too, for sliding windows.
  The search therefore tests each unit's part of each piece against the union of later pieces, after one sample element.
- A handle frees a unit before the later pieces are durable. That is safe, because their stream is registered and no commit
  succeeds without its record. Waiting would never free anything for a program that does not flush.
- Planning around freed units would need the exact search in every reader. Instead the directory lists them, they read
  as zeros, and the later pieces overwrite those. An unlisted missing unit stays an error.

A unit with one visible element stays whole, so a handle that overwrites 1 MiB and adds one new element before each flush frees nothing.

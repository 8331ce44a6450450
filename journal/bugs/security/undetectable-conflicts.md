# Wrong results that come from missing information (external)

**Found** by a model, in a test. The manual described them, and the known issues did not.

| result | why it is open | expected failure |
|---|---|---|
| An unidentified transfer on a mount is atomic only per 256 pages, as is a read that outlasts the history window. | FUSE omits the call's length, and sends a request only after the previous reply. The first request's epoch can be reclaimed by then. | `mount_unidentified_transfers_are_wrong`, `mount_read_outlasts_history_window` |
| An unidentified `RWF_NOAPPEND` is ignored, and a `rename` can succeed on two hosts. | FUSE omits the flag. The kernel [completes that rename](../mount/mount-renames.md) without a request. | the same case, and `mount_unidentified_rename_succeeds_twice` |
| `pool recover` undoes a change without notice. | No remaining server has a trace of it, so their state [equals that without the change](../recovery/traceless-recovery.md). | `recover_undoes_traceless_revocation` |
| A get into `cells%salinity` with `memory_start` undoes another thread's changes. | The caller's compiled code copies a temporary back after the call. | `fortran_component_get_undoes_other_thread` |

## Dummy arguments for a component

Nine declarations of the values were compiled with gfortran 12.2, 15.2 and 16.2, and the passed address was compared with that of `cells(1)%salinity`.

| dummy argument | what it receives for `cells%salinity` |
|---|---|
| assumed rank: plain, `target`, `volatile`, `asynchronous` or `type(*)`; assumed shape with `target` | a contiguous temporary, even if `cells` is a `target` |
| `bind(c)`; `pointer, intent(in)`, which needs a `target` | the address of the structure's first component |
| `class(*)` | that address with 12.2, and a temporary with the others |

None receives the component's own address. The temporary cannot be refused, because it looks like any contiguous array.
With all three versions the case passes if the threads get into the whole pointer `p => cells%salinity`.

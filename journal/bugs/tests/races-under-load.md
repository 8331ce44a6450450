# Tests failed on legitimate outcomes

**Found** by a model that repeated the tests with real time on a loaded host. The product is unchanged, and so are the tests' limits.

| test | failures | cause | replacement |
|---|---|---|---|
| `the_passes_of_a_read_share_one_timeout` | 29 of 300 | The first pass ends with its requests' timeout, and the read's timeout runs from the last new fragment. With a tick between the two, a second pass fetched the unused parity, and a paused mock server answered its handshake. Both are progress, so the read waited again. | The first pass fetches both parities, and the down holders answer no handshake. A delayed fragment also forces the second pass, which the old test reached only when it failed. 0 of 300 |
| `a_connection_with_only_cancelled_payloads_is_reset` | 3 of 600 | A client refuses a relayed handshake that takes longer than the server has listened. | The setup connects again after that error, and after no other. 0 of 1,500 |
| `stripes_that_wait_for_a_failed_server_do_not_block_other_groups` | 7 of 200 | The test is older than substitutes. If the host needed 2 s to send the 20 stripes, substitutes completed them all before the last write. | The mock's substitutes hold their stores. 0 of 600 |
| `senders_that_pause_inside_granted_payloads_block_nobody_and_can_resume` | 2 of 166 | A server reports progress if a payload has advanced within 2 s, and the test expected the reply as the next frame. | The tests' frame reader skips such reports. |

The first test fails if each pass starts its own timer, and the third if a stripe that waits for a lagging server keeps its in-flight permit.

Two fault cases each failed once in their setup, in a full run beside other load. `failed_substitute_copies_index` waited for a status that showed the substitute, and then took it from another
status, which did not. It now uses the first. The cases that end a mount listed its descriptors, and failed if it closed one meanwhile. They now skip that one.

`sequential_stop_of_large_pool_needs_last_voter` failed once in a full run. It took a stopped voter for replaced once `status` omitted it, and then stopped a third of the five. It now waits for five other voters.

# Two tests failed on legitimate outcomes

**Found** by a model that repeated the tests with real time on a loaded host. The product is unchanged, and so are the tests' limits.

| test | failures | cause | replacement |
|---|---|---|---|
| `the_passes_of_a_read_share_one_timeout` | 29 of 300 | The first pass ends with its requests' timeout, and the read's timeout runs from the last new fragment. With a tick between the two, a second pass fetched the unused parity, and a paused mock server answered its handshake. Both are progress, so the read waited again. | The first pass fetches both parities, and the down holders answer no handshake. A delayed fragment also forces the second pass, which the old test reached only when it failed. 0 of 300 |
| `a_connection_with_only_cancelled_payloads_is_reset` | 3 of 600 | A client refuses a relayed handshake that takes longer than the server has listened. | The setup connects again after that error, and after no other. 0 of 1,500 |

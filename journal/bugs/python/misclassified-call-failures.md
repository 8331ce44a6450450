# Failed calls were classified by their exception's class alone

**Found by** a model's test of the clients.

| symptom | cause | fix | test |
|---|---|---|---|
| A commit succeeded without a worker's put that had failed on an empty pool file. | The copy's attachment raised `InvalidArgumentError`, which counted as a refused argument. | No exception of an attachment counts as one. It keeps its class. | `put_with_rewritten_pool_file_commits` |
| A worker's put that NumPy refused with a `ValueError` failed the commit. | Outside a block, only `InvalidArgumentError` closed the put's stream. | That path uses the same rule as all others. | `refused_put_of_worker_fails_commit` |
| Ctrl-C in `start_get` left the reader's `with` block as `epochstore.Error`. | The exit raised the recorded failure in its place. | An exception that ends the block takes precedence. | `interrupted_start_get_hides_interrupt` |

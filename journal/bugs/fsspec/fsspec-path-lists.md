# fsspec calls with lists and patterns selected the wrong files

**Found** by a model in a test.

| symptom | cause | fix | case |
|---|---|---|---|
| `mv` replaced a file in a directory that the same call moved later. | Only the target was compared with the unmoved sources. | Its ancestors are compared too. | `fsspec_move_replaces_moved_entry` |
| `put(["member[1].nc"], "backup/")` uploaded `member1.nc`. | The local file system expanded a list that had one target. | Existing names are paired with their targets first. | `fsspec_put_list_takes_name_as_pattern` |
| Removing a missing file in `member[1]` removed that of `member1`. | Only the whole path was tested for existence. | The longest existing directory of a pattern is escaped. | `fsspec_existing_directory_taken_as_pattern` |

Reordering the moves was rejected, because either order could be meant. The cost is a lookup per name with pattern characters.

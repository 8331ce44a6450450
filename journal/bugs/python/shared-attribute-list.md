# A list attribute was shared with the reader's cache

**Found** by a model in a test. After a program changed a list of texts from `attrs`, later reads returned the changed list.

**Cause and fix.** `decode_attribute` copied arrays, but not lists. It now copies both.

**Test.** The case `attribute_list_shares_reader_cache`.

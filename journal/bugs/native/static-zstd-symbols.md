# The static library replaced the application's zstd

**Found** by a model that linked `libepochstore.a` before the system's zstd. The application's calls went to the bundled version, which has no worker threads.

**Cause.** The archive had 350 global symbols of zstd. Hidden visibility does not apply within one link.

**Fix.** The installation gives them a prefix, with `objcopy`, which takes about 2 s. Joining the objects with `ld -r` would link all of them into every program.

**Test.** `static_library_replaces_application_zstd`.

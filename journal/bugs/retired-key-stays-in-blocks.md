# A retired key stayed in the disk's free blocks

**Found by** a model that read the documents.

**Symptom.** After a rotation no file had the old private key, but the blocks of the replaced `nodes.redb` still did.

**Cause.** The erasure renamed a copy over the file, which only frees its blocks. redb's truncations also released pages with earlier copies of a header.

**Fix.** The replaced file is zeroed and synced once the rename is durable, unless it has another link. A part that redb truncates is zeroed first. Overwriting the key before the copy would
survive a crash too, but its search hashes every offset, which takes seconds in a host's large file.

**What remains.** Flash devices and copy-on-write file systems keep old blocks. So does a crash between the rename and the zeroing.

**Test.** `dropped_key_leaves_the_blocks_of_the_replaced_file`.

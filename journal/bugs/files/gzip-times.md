# Equal coordinates differed under gzip

**Found by** a model, testing independently.

**How it showed.** `db.store` refused two forks with the same coordinate, and their merge had a conflict in it.

**Cause.** A gzip header has the time of writing, and chunks were compared by id.

**Fix.** If the ids differ and the array uses gzip, the bytes are compared without those times.

**Cost.** Reading such chunks. They still differ if a checksum codec follows gzip.

**What else was considered or tried.** Clearing the time as a chunk is written would be cheaper. But a store must return the bytes that it was given, and it would not help what is stored already.

**Test.** `test_the_time_in_a_gzip_header_is_no_difference` in `test_files_beside_others.py`.

# `file get` made a private file readable by all

**Found by** a model, testing independently.

**How it showed.** A local file of mode 600 had 644 after it was refreshed.

**Cause.** The bytes go to a new file, which then takes the old one's name.

**Fix.** The new file is private while it is written, and then gets the old one's mode, group and owner. If the group cannot be kept, its rights go.

**Cost.** None. Access control lists and other hard links are not carried over.

**Test.** `test_file_get_keeps_the_mode_and_writes_only_the_bytes` in `test_files_beside_others.py`.

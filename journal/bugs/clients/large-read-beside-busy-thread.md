# A large read under TLS crawled beside a thread that computes

**How it showed.** Reading 16 MiB took 4.3 to 4.7 s while another thread ran pure Python. Release 0.3.2 took 0.13 s.

**Cause.** Python's `ssl` gives up the interpreter's lock for each record of 16 KiB, and the other thread then keeps it for its turn of 5 ms.

**Fix.** While over 128 KiB of a frame are missing, the reading thread shortens the interpreter's turns to 50 µs. In turn with the runs above, the read took 0.14 to 0.16 s.
Decrypting from a `MemoryBIO` was not tried, since that too reads one record in each call. Sending needs nothing: 12 MiB left in one call.

**Cost.** The setting is the whole process's, so its other threads also switch more often during such a read.

**Test.** `test_tls.py` checks the length of the turns at each record, and that the setting is restored.

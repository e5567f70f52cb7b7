# A result that could not be written was lost with exit code 0

**Found by** a model, testing independently.

**How it showed.** Six commands, with standard output on a full disk.

**Cause.** `System.out` and the `PrintWriter` over it both swallow errors.

**Fix.** The writer lies on the descriptor itself, and is asked for errors at the end.

**Cost.** A reader that closes the pipe early, such as `head`, now makes the command exit with 1.

**Test.** `ArchiveIT`.

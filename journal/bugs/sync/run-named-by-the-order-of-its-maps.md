# A run's name depended on the order of its maps

**Found by** a model, by reading.

**Cause.** A partner knows a run by a hash of its bytes, and Protocol Buffers write a map in any order. The command keeps the source's order, so it was never affected.
A client in another language may reorder the maps between its calls, and the chunks would then belong to runs that never complete.

**Fix.** The hash is of the bytes with sorted maps. That is the order in which sources have always planned them, so stored runs keep their names.

**Test.** `RunsTest`.

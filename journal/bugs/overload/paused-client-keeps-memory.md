# A client that was paused in mid-upload kept its memory for good

**Found by** a model, testing independently.

**How it showed.** Three processes were stopped while each sent 16 MiB. After 80 s a node of 512 MiB still held 100 MB for them, and refused another user's large query.

**Cause.** A message draws on the budget as it arrives. Leases end only transactions, and the kernel of a paused process keeps its connection alive.

**Fix.** `StallTimer` ends a session or a gRPC call whose message holds over 32 KiB and has got no byte for a minute. Time in which the node itself does not read a session is not counted.

**Cost.** Such a client loses its connection, as it had lost its transactions already.

**Test.** `SessionSocketTest.aFrameThatStopsArrivingGivesItsMemoryBackAfterAMinute`, which waits that minute. `test_a_message_that_stops_arriving_is_given_up_over_grpc_as_over_bolt` does the same for the other two protocols.

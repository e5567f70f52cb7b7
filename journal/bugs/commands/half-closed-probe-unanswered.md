# A probe that shut its side got no answer from `/health`

**Found by** a model, testing independently, after the HTTP port had moved to Netty.

**How it showed.** `nc -N` and `socat` got no bytes.

**Cause.** Netty closes a channel at the end of its input, unless it is told not to.

**Fix.** The end of the input now waits in line behind the requests, and the port uses the NIO transport.

**Cost.** None.

**Tried, or weighed and dropped.** With the epoll transport, the response was still lost: `epoll_ctl` failed on the half-closed socket.

**Test.** `WebServerTest.answersAClientThatHasShutItsSide`.

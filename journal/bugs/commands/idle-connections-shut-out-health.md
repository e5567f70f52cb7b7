# Idle connections shut everybody out of `/health`

**Found by** a model, testing independently. With 256 silent connections, every request to the HTTP port was closed without an answer for 30 s.

**Cause.** The JDK's server closes the newest connection at its limit, and offers no way to close another.

**Fix.** The port is served with Netty's HTTP codec, and its connections wait in a `Lobby` like those of the other ports: the one whose last request is longest ago makes way.
A body is still read only once the token is good. A higher limit would only have moved the trigger. gRPC's limit on stream resets is now turned on too.

**Cost.** A request that is not HTTP gets a closed connection in place of a 400.

**Tests.** `WebServerTest`, and `StreamResetsTest`.

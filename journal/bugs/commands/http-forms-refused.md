# The HTTP port refused forms of request that 0.2.0 answered

**Found by** a model, testing independently. A request with a whole URL got 404, one whose lines end without a carriage return got no answer, and so did most of 201 pipelined ones.

**Cause.** The [move to Netty](idle-connections-shut-out-health.md) took its defaults: the target as it is, strict line ends, and 128 requests in a pipeline.

**Fix.** The scheme and host are dropped, and bare line feeds are accepted. A connection is read 8 KiB at a time, and only when its requests have been answered, so the pipeline's limit cannot be reached. Nothing else was tried, and it cost nothing that was seen.

**Tests.** `WebServerTest.answersAWholeUrlAndLinesWithoutCarriageReturns`, `answersEveryRequestOfALongPipeline`.

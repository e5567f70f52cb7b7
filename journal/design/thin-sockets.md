# Sockets between nodes without a pipeline

## The problem

Three faults had one place. Frames for slow peers were bounded for each connection, and so not for the node. Dials shook hands on the lanes, where on 600 nodes thousands of them delayed
the heartbeats that decide elections. And in the profile of the night on 60 nodes ([roofline.md](../measurements/roofline.md)), peers' sockets cost 129 of 777 µs a commit, of which the kernel had 50.

## Options

| Option | Verdict |
| --- | --- |
| Keep Netty's channels, with fixed buffers and a direct write | Not built. The reading side would keep the allocator, the pipeline and `SslHandler`'s accumulation, which were half of it |
| Datagrams, so that one system call serves many peers | Not built. It needs a security protocol of our own |
| BoringSSL's calls in place of `SSLEngine` | Not built. By the profile it would save 2% more, through an interface that Netty calls internal |
| Netty's epoll loop, sockets and TLS engine, without its channels | Kept |

A socket now owns no buffer. Each thread has two, and a socket keeps only a partial record, or what the kernel refused. One thread does all handshakes, in both directions, and then hands the socket to its lane.
The first frame has a TLS record to itself, so that the handshake's thread never unwraps what belongs to the lane.

What waits beyond 16 KiB for a connection counts against the node's budget.

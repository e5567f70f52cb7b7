# One lost packet passed for a cut, and another program could take dials

**Found by** reading the transport against what Linux does. A peer that is out of reach is the evidence on which a weak read may be stale, so that mark must not come cheaply.

- **One lost SYN.** A dial was given up after 800 ms, before Linux repeats it. A first try now ends after 250 ms and counts for nothing, and a second gets the 800.
  Two full tries would have made a real cut known 800 ms later, and two of 400 ms would never connect over a longer round trip. The cost is 250 ms more until a cut is known, and as much on each dial over a round trip longer than that.
- **No free descriptor.** That marked the peer too. It now marks nothing.
- **A shared port.** The node listens on [16 sockets](full-accept-queue.md) with `SO_REUSEPORT`, so any program of the same user could join them, and get a seventeenth of the dials.
  The option cannot be taken back, because the kernel then stops spreading dials. A classic BPF program of three instructions now has it draw among the first 16 sockets only.

**Tests.** `DialTest`.

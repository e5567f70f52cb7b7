# Starting the command line

## The problem

A modeler runs dozens of short commands, and `get` cost 2.4 to 3.1 s of CPU on a busy machine to make
a few calls of some milliseconds. `--version` alone took 1.3 s of CPU. It loads about 4,000 classes, and
picocli inspected all thirty subcommands before it ran one.

## Tried

One `get`, on a 32-core machine whose load was 60 to 100, so user CPU is given and not wall time.

| Option | User CPU | Cost to make |
| --- | --- | --- |
| Nothing | 2.5 to 3.1 s | |
| A dynamic class-data archive | 1.7, 2.0 s | 2.6 s, at the exit of a real command |
| The JDK's ahead-of-time cache | 1.8, 1.9 s | 9 s |
| A static archive from a list of classes | 1.3 to 1.7 s | 7 s |
| That, and only the named subcommand | 1.2 to 1.4 s, against 2.4 to 2.7 s run in turn | 9 s |

I expected the ahead-of-time cache to win. picocli's class files are too old for it, and for the archives
too: about 150 of its classes are still loaded from the jar.

## Chosen

The static archive, made by `bin/speed-up` after each build. An archive fits one JDK and one set of jars,
so it cannot be shipped. Making it on first use would have slowed some user's command, or left a process
running behind it. The list of classes first came from a rehearsal against a stub server, so that a build started no cluster. Nodes did not use the archive, since they seldom start.

## Nodes too

That last reason was wrong. The whole test restarts a partner's nodes 36 times in 72 s, and the tests start thousands. A node loads 15,800 classes before its cluster is healthy.

| Three nodes from `up` until healthy, on a busy machine | Core-seconds of each |
| --- | --- |
| No archive, four runs | 8.2 to 11.1 |
| An archive of the classes that such a node had loaded | 5.7 to 6.0 |
| One from a lone node in the sampler's own process, which is what a build now makes | 6.6 to 6.9 |

The lone node lacks the classes of peers' TLS and of followers. Three sampled nodes would cost each build 30 core-seconds more, so I left those out. The stub is gone, since the commands now have a real node to ask.
The archive is 108 MB, which a machine's nodes share, and takes about 20 core-seconds to make, against 9. A node with a heap over 32 GiB has another object layout, and starts without it.

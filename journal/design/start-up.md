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
running behind it. The list of classes comes from a rehearsal against a stub server, so a build starts no cluster.
Nodes do not use it: their heaps may be too large for its object layout, and they seldom start.

# Owners for three scattered rules

**Problem.** A review found three rules that each caller worked out again. The change had to keep all behaviour.

| Rule | Owner | What was left, and why |
| --- | --- | --- |
| A branch's kind and state | `BranchStatus`, a pair of enums with exhaustive switches. One sealed hierarchy would need a case for each pair, since every kind can be in every state | A bare `getMirror()` stays. It asks one stored fact, whose stamps these are, and a wrapper would only rename it |
| Readable stamps | `ReadableStamps`: from where on a layer is whole, and which layers a hold counts on | The plan was one function that gives the set. Pruning needs the whole set for all layers, with deleted forks and lingering pins. A reader must get less than that, and inside a catalog update it guards only the rows that it reads. So `Holds` and `Retained` still each list the holds |
| Dependent time limits | `TimeLimits`: ten limits from ten classes, and eight checks of their order | Limits whose order one file shows |

**Circles of files.** `Transaction` used `BatchReader` for one constant. The package `shard.state` used `Replica` for one static method. Both are gone.
The leader's and the readers' parts still refer to the `Replica` that owns them: an interface between them would repeat about 15 of its methods for one implementer.
The Python client has no circle at run time. Its backward imports serve only the type checker, or are made on first use.

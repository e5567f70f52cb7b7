# Bugs: console

| Entry | Bug |
| --- | --- |
| [filter-searches-other-values](filter-searches-other-values.md) | The console's filter searched other values than it showed |
| [hint-offers-now](hint-offers-now.md) | The hint for a time offered "now", which was refused |
| [histogram-misplaces-round-numbers](histogram-misplaces-round-numbers.md) | A histogram put round numbers into the bar below |
| [outage-without-a-majority](outage-without-a-majority.md) | `status` omitted an outage that left no majority |
| [plots-and-saved-files](plots-and-saved-files.md) | Plots, saved files and searches showed wrong values |
| [right-to-left-values](right-to-left-values.md) | Arabic values changed places in the console |
| [sorting-with-nan](sorting-with-nan.md) | The console sorted a column with NaN wrongly |
| [usage-misses-commits](usage-misses-commits.md) | A branch's usage counted fewer commits than its log had |
| [values-look-alike](values-look-alike.md) | Different values looked alike in the console |

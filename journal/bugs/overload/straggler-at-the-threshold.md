# A machine that sent late was not relieved while its delay was near the threshold

**Found by** a model, tracing a test that any change could flip.

**How it showed.** `ContainmentTest.aMachineThatSendsLate` failed on two of four seeds after an unrelated change of the schedule. The machine kept its leaders for 17 s, where three are meant.

**Cause.** A node had to be late in four surveys in a row, each time by five times the usual trip. It was 52 ms late, and the usual trip varied from 8 to 16 ms. So each survey was a toss of a coin, and one miss began the count anew.

**Fix.** The whole trip is compared with five times the usual one, as the other two signs are. Once a node is suspected or marked, three times is enough.

**Cost.** A node that is a little less late now loses its leaders too.

**Test.** `ContainmentTest.aMachineThatSendsLate`, unchanged.

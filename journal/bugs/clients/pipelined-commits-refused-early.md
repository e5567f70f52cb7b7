# Pipelined commits were refused with most of their time left

**How it showed.** One run of the Python tests on a loaded machine ended with over a hundred lines of
`commit_async() failed ... Overloaded`. The log's end named no test. With nodes slowed by `-Xint` on
one core, 1,500 pipelined adds showed the same error in one of two runs: 220 were refused within
2.8 s, under a timeout of 10 s. That this was also the failed run's cause is likely, and not proven.

**Cause.** A first attempt gets a quarter of the timeout, to leave time for other nodes. A node refuses
a request that has queued for half of its time, so after 1.25 s. The client lets 1,024 commits be under
way, but retries only one refusal for ten answers, with a credit of 100. So its own queue made it fail
commits after an eighth of their timeout.

**Fix.** The budget is there to keep quick refusals from multiplying the load. A refusal that took over
half a second has been paced by the queue, so the call queues again for as long as it has time. The
same two runs then committed everything, in 3.2 s. `./test` now repeats the failures' names at its end.

**Checked again.** The fix was later switched off and on in turn, three times each, for 1,000 pipelined
adds with a timeout of 4 s on such nodes. Without it, 0, 486 and 99 were refused, all within 2.1 s. With
it, two runs committed everything, and in one that took 7 s, eight failed. The failed run's log is gone,
so its test cannot be named. The likeliest is the manual's example of 1,000 commits: it has the default
timeout, where the tests' own cluster has 30 s, and leaves all errors unread after the first.

**Cost.** Under a lasting overload, a Python call fails near its timeout instead of early.

**Test.** `test_a_call_that_has_waited_in_a_queue_keeps_the_rest_of_its_time`.

# A client made the caller's own request id useless

**Found by** `TortureTest`, on a starved machine, with seed 1909097713.

**How it showed.** A program gave a fork a `request_id` and sent it again after an error, as the API advises. The repeat ended in `Expired`: "this request was resolved as not made".

**Cause.** After a copy that got no answer, the client asked the cluster whether the change had been made, so that it could raise the true error. That question refuses the id for good.

**Fix.** The client asks only about ids that it drew itself. With the caller's id it raises `OutcomeUnknown`, and the caller repeats or resolves.

**Cost.** Such a caller gets `OutcomeUnknown` where a plain refusal could sometimes be given.

**Tests.** `LostChangeTest.anIdThatTheCallerGaveIsLeftOpenForItsRepeat` and `test_an_id_that_the_caller_gave_is_left_open_for_its_repeat`. The seed was not played again, since the failure needs the starved machine.

# The campaign's users repeated a change that a quarantine had refused

**Found by.** The first full test run after `retire --lost` began to quarantine. Nine of 220 campaign seeds failed.

**How it showed.** A study's fork or merge ended in "is quarantined" two minutes after the operator had accepted every branch. One seed repeated a fork for an hour, until its ticket expired.

**Cause.** It was the harness. It took a quarantine for a passing outage, and sent the same request again. The catalog keeps the first refusal under the request's id, so that a late copy cannot act. A real client reports the error, and a user's next call has a new id.

**Wrong guesses.** That the operator's `--accept-branch` failed, and then that a restored cluster had inherited the quarantine. Printing the operator's calls showed three that succeeded.

**Fix.** The simulation's users send a new request after that refusal. A late copy that meets it counts as not made.

**Tests.** Seeds 12 and 13 of `CampaignTest.promisesHoldThoughChangesOfMembersAreStruck`, and 33, 49, 84, 116, 135, 140 and 187 of `promisesHoldUnderFaults`, on the commit of this entry.

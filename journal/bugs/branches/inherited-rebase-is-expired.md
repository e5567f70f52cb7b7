# A fork could not show or revert a rebase that it inherited

**Who found it.** A model, testing independently.

**How it showed.** `changes` and `revert` of the rebase's stamp raised `Expired` on a fork, seconds after the rebase.

**Cause.** Both read the stamp just before the commit, and a fork refuses stamps from before its parent's rebase.

**Fix.** For a diff or a replay, that one stamp is resolved on the branch that made the rebase.

**Cost.** None. Clients of 0.4.0 ask for that very stamp, so they get the fix too.

**Other ways, and wrong guesses.** Allowing it for every call would let a fork's tag be stored on its parent's replaced branch, where it would count as the parent's.

**Test.** `RebasedNameTest.aForkShowsAndRevertsARebaseThatItInherits`.

# Valid JSON was taken for text

**Found by** a model, testing independently.

**How it showed.** `--param`, `:param`, `put` and `link` made one string of `[1.5, null]` or of a list of maps, and exited with 0.

**Cause.** One call both parsed the text and encoded it as a prop, and either failure meant "no JSON".

**Fix.** The grammar alone says what is JSON. Parameters take all of it, and what no prop can hold is refused. So are repeated keys, numbers out of range, a comment after a value, and a name with a space at an end.

**Cost.** A script that stored JSON as text in this way must now quote it as a JSON string. Bare codes such as `12E456` or thirty digits stay text, as in a table.

**Test.** `TypedValuesTest`: `jsonIsNeverTakenForText` and `whatWasHardlyMeantAsTextIsRefused`.

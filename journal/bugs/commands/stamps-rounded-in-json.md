# Readers of JSON rounded stamps, and then missed the write

**How it showed.** `get --at $(put --json | jq .stamp)` did not show the write. Stamps are near 2^58, where jq 1.6 and JavaScript round to a multiple of 32 or 64, down as often as up.

**Fix.** Every stamp also stands as text, `stamp_text` beside `stamp`. Quoting the number itself would have broken the programs that read it rightly today.
One pass over the finished document does it by the field's name (`StampTexts`), so a new command needs nothing. Users' props enter the document as raw JSON, which the pass does not open.

**Test.** `OutputTest`.

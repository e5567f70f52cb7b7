# A histogram put round numbers into the bar below

**Found by** a model, in review.

**How it showed.** The tenths from 0 to 2.9 gave empty and doubled bars. 0.3 was counted under "from 0.2 to under 0.3".

**Cause.** In binary, 0.3 / 0.1 is just under 3.

**Fix.** The quotient is rounded to 15 digits first. **Cost.** None.

**Test.** `WhatIsShownTest.aHistogramCountsARoundNumberInTheBarThatBeginsThere`.

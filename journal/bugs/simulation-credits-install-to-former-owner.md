# The simulation attributed an install to a former owner's result

**Found by:** seed -807940 at ab73f78f.

**How it showed:** The check reported a swap that no accepted result explained.

**Cause:** The check was wrong. A suspended former owner resumed, and accepted a result with one input and no output, which its fenced manifest could never install. The check matched that result first, which
took the input away from the new owner's result.

**Fix:** Only a result of the replaced manifest's epoch explains a swap, which is stricter. The seed then passes.

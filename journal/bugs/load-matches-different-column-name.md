# `load` matched different words as one column name

**Found by:** an independent model tester.

**How it showed:** `दान` filled `दिन`, `price €` filled `price $`, and `age<18` filled `age>18`.

**Cause:** Names were compared by their letters and digits only, which excludes vowel signs and symbols.

**Fix:** Such a match is discarded if the vowel signs differ, or if both names have symbols and these differ. `Price ($)` still matches `price`. The optional marks of Arabic and Hebrew are still ignored.

**Cost:** Under `--ignore-extra-columns`, such a column of the table now becomes NULL, with a note.

**Test:** `FileStagerTest.refusesNameWithDifferentVowelSignsOrSymbols` and `matchesNameWithoutConflictingSymbols`.

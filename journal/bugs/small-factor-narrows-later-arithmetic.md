# A small constant factor made later arithmetic overflow

**Found by:** an independent model tester.

**How it showed:** `total + amount * 0.000000001` failed from a `total` of 1e12 on. It was a regression of the [fix for small products](small-product-becomes-zero.md).

**Cause:** Every product with a small constant got a larger scale, which a later sum kept at the cost of its integer digits.

**Fix:** Only the checked products of a statement with an exponent literal get that scale. A sum with such a product, as in `total + amount * 1e-9`, gives the added digits back where its other term needs them, and so has the range of the plain spelling. Without a check that would round `0 + amount * 1e-21` to 0, so it needs 9 significant digits as the product does.

**Left:** The product keeps its larger scale in `sum`, in a choice and as a subquery's column, so those still overflow from 1e12 on, with an error. `1e-9::DOUBLE` gives the result of 0.4.0.

**Test:** Rows of `ExactValuesTest`.

# Bug 366: a mean could be above the maximum

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** Three costs of 0.1 had the mean 0.10000000000000002, which changed the order of rows.

**Cause.** The sum was rounded, and then the quotient.

**Fix** (`index/src/sum.rs`). The exact sum is divided, and rounded once.

**Left.** A mean is a double, so one of integers above 2^53 may still lie beside them.

**Test.** `a_mean_is_rounded_once` in that file.

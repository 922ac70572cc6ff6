# Bug 62: hosts like `s3-eu-west-1.amazonaws.com` were signed for another region

**Found by** a model tester, who tested changes of membership and repairs.

**How it showed.** A stand-in server under that name got requests that were signed for the default region.

**Cause.** Only a label after `s3.` was taken for the region.

**Fix.** The region may also follow `s3-` or `s3-fips-`.

**Cost.** None.

**Tests.** `each_url_is_signed_for_its_own_region` in `engine/src/store/s3.rs`.

# `trial ready` counted 2,233 of 2,000 gateways

It read the controller's count, which is a sum of counts: each store, router and member reports its subscribers. A gateway that draws another source stays in the old one's count
until that subscription ends, up to 5 s later. This cause was found by reading, and not reproduced. The test was "at least 2,000", so the surplus could also hide gateways that were down.

Demanding exactly 2,000 could still be met by chance while the surplus fell. Sending names up in place of counts would cost every cluster bytes for the sake of a test tool.
So `ready` now asks each gateway's `/readyz`, and names one that fails. The figure in `status` can still be high for those seconds.

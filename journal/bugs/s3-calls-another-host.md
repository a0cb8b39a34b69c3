# The S3 client called other hosts than its endpoint

**Found by** a reviewer, who doubted a comment in `archive/s3.go`, and confirmed in the source of minio-go 7.4.1.

The library follows no redirect, asks for no bucket's region once it is given one, and with our provider fetches no keys. But `makeTargetURL` puts the bucket before the host for Amazon, Google and Aliyun.
For Amazon's endpoints, other than FIPS and PrivateLink ones, it takes the dual-stack host of the region from a table. For a region that is not in the table it takes that of `us-east-1`, so signed calls left the region.

**Fix.** The transport refuses any host but the endpoint, a name beneath it, or Amazon's for the given region. The manual names that last host. To turn dual-stack off would cut off whoever has only IPv6.

**Test:** `TestNoCallGoesBeyondTheEndpointAndItsRegion`, on a transport that opens no socket.

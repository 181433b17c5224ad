# A connection that broke inside the first S3 response was not retried

**Found by** an independent test of the operator's tools.

**How it showed.** `backup`, `restore`, `backup check` and `backup prune` failed at once with `unexpected EOF` if the response to the lookup of the bucket's region was cut. They changed nothing.

**Cause.** An error without a status code counted as transient only after the server had answered, and only a completed operation recorded that.

**Fix.** The transport records an answer when its headers arrive. Cost: an endpoint that answers 200 but is no S3 server fails only after `--stall-timeout`.

**Test.** `TestRegionLookupIsRetriedAfterATruncatedResponse`.

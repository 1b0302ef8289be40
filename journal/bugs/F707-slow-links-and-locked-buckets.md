# F707: `release` failed on slow links and locked buckets

**Found by** a review of the code.

**How it showed.** It failed at 4 Mbit/s, and where a write needs a checksum. Every 403 blamed the keys.

**Cause.** Each request had 50 s in all, no checksum was sent, and S3's code was dropped.

**Fix.** A read goes on while bytes come. An upload has half an hour, for as long as S3 answers a small request every ten seconds. Writes carry a SHA-256, and a refusal gives S3's own reason.

**Test.** `release-fails-on-a-slow-link`, `release-fails-under-object-lock`, `every-403-blames-the-keys`.

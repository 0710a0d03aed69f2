# tester-ops-6: in a secured cluster, one wrong clock kept everything down

**Status.** Fixed.

**Found by** a tester.

**How it showed.** After a power cut one node's clock was 30 days behind. It took every certificate for not yet valid, and every group
waited for it.

**Cause.** Certificates were good from a day before they were made, for ten years, though clocks may say anything.

**Fix.** They are good from 1970, and have no end unless `certs` is given a `--life`. Those that were made before need replacing to gain
that.

**Tests.** `CertificatesTest.theyAreGoodWhateverAClockSays`.

**Cost.** By default a certificate that has leaked is good until it is replaced, where it used to end within ten years.

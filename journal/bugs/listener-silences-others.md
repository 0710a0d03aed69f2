# listener-silences-others: a listener bean that threw removed the metric of calls

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With a `CallListener` bean that threw, a Spring application had no `driftwood.calls`.

**Cause.** The starter told all listeners in one loop, which the first failure ended.

**Fix.** Each listener's failure is caught, and logged as the client logs that of a single one.

The same check said that `driftwood.lease=" "` stops an application with no clear error. That did not repeat: Spring names the property, and says that `' '` is not a valid duration. `aTimeOfOnlySpacesIsNamed` pins that.

**Test.** `PropertiesTest.aListenerThatThrowsKeepsNoCallFromTheOthers`, which failed without the fix.

**Cost.** None.

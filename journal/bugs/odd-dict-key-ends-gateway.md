# odd-dict-key-ends-gateway: half a surrogate pair in a dict's key ended the gateway, for every thread

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of guards and bad input.

**How it showed.** The put raised `OutcomeUnknownError`, though it never ran. Four other threads' calls failed, and all handles were void.

**Cause.** Jackson refuses such a member's name as it parses. The answer then had no id, so Python could only end everything.

**Fix.** A request that can't be parsed is read again as far as its id, and is answered under that. Python also sends every `Map` as pairs, so that its keys are checked as any string is.

**Tests.** `test_a_request_that_cannot_be_read_fails_alone`, `test_the_gateway_answers_under_its_id_what_it_cannot_parse`, and `OddInputTest`.

**Cost.** None.

# long-exponent-skips-the-bad-line-rule: one long exponent ended the gateway, and made an import lose its place

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of guards and bad input.

**How it showed.** With `12e45678901234` in line 101, an import stored none of the 100 lines before it, and named no line. A gateway exited.

**Cause.** Jackson throws `NumberFormatException` there, and both callers caught only I/O exceptions.

**Fix.** It is a parse error. The gateway answers whatever a parse throws. Long numbers now have Jackson's parser that is not quadratic, since one thread parses for every call.

**Tests.** `OddInputTest`, and `test_the_gateway_answers_under_its_id_what_it_cannot_parse`.

**Cost.** None.

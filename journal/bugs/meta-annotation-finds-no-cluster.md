# meta-annotation-finds-no-cluster: `@WithDriftwood` failed on an annotation of the user's own

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The test failed with "required test class is not present".

**Cause.** JUnit finds an extension through composed annotations, but the extension looked for its settings only on the class.

**Fix.** It uses JUnit's own search.

**Tests.** `ComposedAnnotationTest`.

**Cost.** None.

/**
 * Records as JSON, by the heap's own declarations and with none of a program's classes. {@code scan}, {@code find}, {@code export},
 * {@code import} and the gateway all use it, and differ only in what stands for a handle. docs/operating/data.md has the forms.
 */
package io.driftwood.admin.json;

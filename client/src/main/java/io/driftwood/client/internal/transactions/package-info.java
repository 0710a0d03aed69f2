/**
 * Commits what a transaction's body has read and changed (X1 to X8 in docs/internals/transactions.md): in one write if it can, and
 * otherwise in two rounds.
 */
package io.driftwood.client.internal.transactions;

"""A bank follows a recovery only if it has lost nothing, and otherwise halts."""

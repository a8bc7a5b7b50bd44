"""One router with hundreds of neighbors, and full tables."""

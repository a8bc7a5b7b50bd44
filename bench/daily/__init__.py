"""Ranges, history and the daily settings under a full table, beside BIRD where it has the same."""

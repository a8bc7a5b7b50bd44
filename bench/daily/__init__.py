"""Ranges, route ages and history under a full table, beside BIRD where it has the same."""

"""Campaigns in which the features that kestrel-history lacks meet faults together."""

"""Times origination, blackholing and local_as beside a full table."""

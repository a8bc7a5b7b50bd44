"""Times a mesh's repairs when fresh and after churn, with and without filters."""

"""A large exchange's route server."""

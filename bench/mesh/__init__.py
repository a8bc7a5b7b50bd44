"""The main job, and its plot."""

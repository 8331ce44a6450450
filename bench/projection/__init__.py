"""The main job's times, computed from measured unit costs."""

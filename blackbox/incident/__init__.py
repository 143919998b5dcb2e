"""A full-size fleet around a fire, on one machine or on several."""

"""A run on separate machines, each of which follows its share of one fixed timetable."""

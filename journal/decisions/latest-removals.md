# The latest removals are named with the first answers

# Rollouts

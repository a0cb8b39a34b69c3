# Overtaxed stores

## What is left

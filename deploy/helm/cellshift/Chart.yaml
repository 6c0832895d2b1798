apiVersion: v2
name: cellshift
description: Moves a tenant between PostgreSQL cells while it keeps working
version: 0.1.0

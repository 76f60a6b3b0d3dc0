version: v2
modules:
  - path: .
    excludes: [tools]
lint:
  use: [BASIC]
  except: [PACKAGE_DIRECTORY_MATCH]

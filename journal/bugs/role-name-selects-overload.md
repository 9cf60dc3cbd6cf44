# A renamed role selects another operator, function or type

**Problem.** Without `pulse.trust_role_changes`, a query under a `search_path` with `$user` was cached unless another schema had a
relation with the name of one that it read. `ALTER ROLE ... RENAME` fires no trigger, and can put any schema on the path. Six cases
returned the old answer as a hit right after the rename: an operator (`2 ^ 3`), a function (`sqrt(4)`), an enum, a collation, a text search
configuration, and a view named like a table of the schema `pulse`, which the rule had exempted. The operator and the function hide
built-in ones, because better argument types take precedence over the order of the path.

**Options.** Comparing the names of the query's functions, operators and types with those of other schemas keeps more hits. But the
query tree does not name everything that the parser resolved, such as a cast that is written as a call. Refusing `$user` altogether
would end all hits under PostgreSQL's default path.

**Fix.** With `$user`, a query misses if any schema that a user created, other than `public`, has a function, an operator, a collation, a text
search configuration, or a type whose name also occurs elsewhere. The rule for relations now covers `pulse` and `information_schema` too.
Test: `RoleDependenceTest.readSeesObjectThatTheNewNameOfTheRoleSelects`.

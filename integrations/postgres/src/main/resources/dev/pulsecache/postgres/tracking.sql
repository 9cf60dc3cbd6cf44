-- Tracked tables, their key columns and their triggers.

CREATE OR REPLACE FUNCTION pulse.get_tracked_table(target regclass) RETURNS pulse.tracked_tables
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables;
BEGIN
  SELECT * INTO tracked FROM pulse.tracked_tables WHERE relation = target;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'table % is not tracked by Pulse Cache', target
      USING HINT = 'Run "pulse postgres track".';
  END IF;
  RETURN tracked;
END $$;

-- Declares a change of a table that fires no trigger.
CREATE OR REPLACE FUNCTION pulse.mark_changed(target regclass) RETURNS void LANGUAGE sql AS $$
  SELECT pulse.record_change((pulse.get_tracked_table(target)).table_key, NULL)
$$;

-- Returns a table and its partitions or inheritance children, at any depth.
CREATE OR REPLACE FUNCTION pulse.list_relations(target regclass) RETURNS SETOF regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE tree(relation) AS (
    SELECT target::oid
    UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits, tree WHERE inhparent = relation)
  SELECT relation::regclass FROM tree
$$;

-- Returns the tracked table that is target or its nearest ancestor, or NULL.
CREATE OR REPLACE FUNCTION pulse.find_tracked_ancestor(target regclass) RETURNS regclass
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE path(ancestor, depth) AS (
    SELECT target::oid, 0
    UNION ALL SELECT inhparent, depth + 1 FROM pg_catalog.pg_inherits, path WHERE inhrelid = ancestor)
  SELECT relation FROM path JOIN pulse.tracked_tables ON relation::oid = ancestor ORDER BY depth LIMIT 1
$$;

-- Returns whether DDL on a table can change a tracked one. ALTER TABLE recurses to descendants.
CREATE OR REPLACE FUNCTION pulse.has_tracked_rows(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT pulse.find_tracked_ancestor(target) IS NOT NULL OR EXISTS (
    SELECT FROM pulse.list_relations(target) AS member JOIN pulse.tracked_tables ON relation = member)
$$;

-- Returns whether triggers can see every change of a table's rows.
CREATE OR REPLACE FUNCTION pulse.is_trackable(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT bool_and(relkind IN ('r', 'p') AND relpersistence = 'p' AND (oid = target OR relispartition))
  FROM pulse.list_relations(target) AS member JOIN pg_catalog.pg_class ON oid = member
$$;

-- Returns whether source, the body of a row trigger's function, emits the keys of a column.
CREATE OR REPLACE FUNCTION pulse.has_row_key(source text, column_name text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN strpos(source, 'NEW."' || replace(column_name, '"', '""') || '" ') > 0;

-- Returns whether the row trigger has another table_key than its table, or lacks one of its key
-- columns. A data-only restore of pulse.tracked_tables causes that.
CREATE OR REPLACE FUNCTION pulse.has_foreign_trigger(target regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pulse.tracked_tables
      JOIN pg_catalog.pg_trigger ON tgrelid = relation JOIN pg_catalog.pg_proc ON pg_proc.oid = tgfoid
    WHERE relation = target AND tgname = 'pulse_rows' AND tgparentid = 0
      AND (proname <> 'record_rows_' || to_hex(table_key) OR EXISTS (SELECT FROM unnest(column_names) AS name
             WHERE NOT pulse.has_row_key(prosrc, name))))
$$;

-- Returns why changes of the rows of target might go unnoticed, or NULL.
CREATE OR REPLACE FUNCTION pulse.find_table_problem(target regclass) RETURNS text
LANGUAGE sql STABLE SET jit = off AS $$
  SELECT CASE
    WHEN root IS NULL THEN format('%s is not tracked; run "pulse postgres track"', target)
    WHEN NOT pulse.is_trackable(root) THEN
      format('%s is unlogged, or has an inheritance child or a foreign or unlogged partition', root)
    WHEN EXISTS (SELECT FROM pulse.list_relations(root) AS member
                 WHERE (SELECT count(*) FROM pg_catalog.pg_trigger WHERE tgrelid = member
                          AND tgname IN ('pulse_rows', 'pulse_truncate') AND tgenabled = 'A') < 2) THEN
      format('a trigger of %s is missing or disabled; run "pulse postgres track"', root)
    WHEN pulse.has_foreign_trigger(root) THEN
      format('the row of %s in pulse.tracked_tables is that of another database; run "pulse postgres install"', root)
    END
  FROM pulse.find_tracked_ancestor(target) AS root
$$;

-- Returns the input type of the hash operator class of a column type, or NULL. It reads only the
-- catalog: evaluating a domain would run its owner's code.
CREATE OR REPLACE FUNCTION pulse.find_key_type(column_type oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT CASE
      WHEN typtype = 'd' THEN pulse.find_key_type(typbasetype)
      WHEN typtype = 'e' THEN 'anyenum'::regtype::oid
      WHEN pg_type.oid = 'varchar'::regtype THEN 'text'::regtype::oid
      ELSE (SELECT opcintype FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod
              JOIN pg_amproc ON (amprocfamily, amproclefttype, amprocnum) = (opcfamily, opcintype, 2)
            WHERE amname = 'hash' AND opcdefault AND opcintype = pg_type.oid)
      END
    FROM pg_type WHERE oid = column_type);
END $$;

-- Returns the columns that can have row keys. A virtual generated column is NULL in a trigger.
CREATE OR REPLACE FUNCTION pulse.list_hashable_columns(target regclass)
RETURNS TABLE (name text, number smallint, signature text) LANGUAGE sql STABLE AS $$
  SELECT attname::text, attnum, concat_ws(' ', quote_ident(attname), atttypid, atttypmod, attcollation)
  FROM pg_catalog.pg_attribute
  WHERE attrelid = target AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
    AND pulse.find_key_type(atttypid) IS NOT NULL
$$;

-- Returns the columns that lead an index or belong to a primary, unique or foreign key.
CREATE OR REPLACE FUNCTION pulse.list_indexed_columns(target regclass) RETURNS text[]
LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT name FROM pulse.list_hashable_columns(target)
    WHERE number IN (SELECT indkey[0] FROM pg_catalog.pg_index WHERE indrelid = target)
      OR number IN (SELECT unnest(conkey) FROM pg_catalog.pg_constraint
                    WHERE conrelid = target AND contype IN ('p', 'u', 'f')))
$$;

CREATE OR REPLACE FUNCTION pulse.get_column_seed(table_key bigint, column_name text) RETURNS bigint
LANGUAGE sql IMMUTABLE RETURN hashtextextended(column_name COLLATE "C", table_key);

-- Returns ";SEED,SEED" for each primary or unique key that consists of several of key_columns.
-- Readers rely on a composite key until the next barrier of DDL, so an index does not give one.
CREATE OR REPLACE FUNCTION pulse.format_composite_keys(target regclass, table_key bigint, key_columns text[])
RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce(string_agg(DISTINCT ';' || seeds, '' ORDER BY ';' || seeds), '') FROM (
    SELECT string_agg(pulse.get_column_seed(table_key, attname)::text, ',' ORDER BY array_position(conkey, attnum))
    FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = target AND contype IN ('p', 'u')
    GROUP BY pg_constraint.oid HAVING count(*) > 1 AND bool_and(attname = ANY (key_columns))) AS keys(seeds)
$$;

-- Generates the row trigger's function for the key columns that still exist, and added_columns.
CREATE OR REPLACE FUNCTION pulse.refresh_columns(target regclass, added_columns text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables;
  key_columns text[];
  new_signature text;
BEGIN
  -- The second pass sees the columns that another transaction added before it released the lock.
  FOR pass IN 1..2 LOOP
    tracked := pulse.get_tracked_table(target);
    SELECT coalesce(array_agg(name ORDER BY name), '{}'), coalesce(string_agg(signature, ',' ORDER BY name), '')
      INTO key_columns, new_signature
      FROM pulse.list_hashable_columns(target) WHERE name = ANY (tracked.column_names || added_columns);
    new_signature := new_signature || pulse.format_composite_keys(target, tracked.table_key, key_columns);
    IF new_signature = tracked.signature THEN
      RETURN;
    END IF;
    -- Waits for the writers that collect keys for the previous columns.
    EXECUTE format('LOCK TABLE %s IN SHARE ROW EXCLUSIVE MODE', target);
  END LOOP;
  UPDATE pulse.tracked_tables SET column_names = key_columns, signature = new_signature
    WHERE relation = target;
  PERFORM pulse.generate_row_function(target);
END $$;

CREATE OR REPLACE FUNCTION pulse.generate_row_function(target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tracked pulse.tracked_tables := pulse.get_tracked_table(target);
  row_keys text[];
BEGIN
  -- OLD is NULL for an insert, and NEW for a delete. %I would not quote the keywords of PL/pgSQL.
  WITH column_keys AS (
    SELECT row_name, seed::text,
      format('CASE WHEN %1$s."%2$s" IS NOT NULL THEN hash_array_extended(ARRAY[%1$s."%2$s"], %3$L) END',
             row_name, replace(column_name, '"', '""'), seed) AS expression
    FROM unnest(tracked.column_names) AS column_name, unnest(ARRAY['OLD', 'NEW']) AS row_name,
      pulse.get_column_seed(tracked.table_key, column_name) AS seed)
  SELECT array_agg(expression) INTO row_keys FROM (
    SELECT expression FROM column_keys
    UNION ALL SELECT string_agg(expression, ' # ')
      FROM string_to_table(substring(tracked.signature FROM ';([-0-9,;]+)$'), ';') AS seeds
        JOIN column_keys ON seed = ANY (string_to_array(seeds, ','))
      GROUP BY seeds, row_name) AS keys;
  -- Most transactions change one row, so a first change avoids the call of record_change.
  -- The keys are in an array, because a function takes at most 100 arguments.
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION pulse.record_rows_%s() RETURNS trigger LANGUAGE plpgsql AS %L',
    to_hex(tracked.table_key),
    format($body$
      DECLARE
        unused text;
      BEGIN
        IF current_setting('pulse.keys', true) <> '' THEN
          unused := pulse.record_change(%L, array_remove(ARRAY[%s]::bigint[], NULL));
        ELSE
          unused := set_config('pulse.keys', concat(' ', array_to_string(ARRAY[%s]::bigint[], ' '), ' '), true);
          PERFORM pulse.record_attachment(source_id, cluster_id) FROM pulse.installation;
          unused := pulse.insert_guard_row();
        END IF;
        RETURN NULL;
      END $body$,
      tracked.table_key, array_to_string(row_keys, ', '),
      array_to_string(row_keys || quote_literal(tracked.table_key), ', ')));
END $$;

-- Partitions inherit the row trigger, but not the TRUNCATE trigger.
CREATE OR REPLACE FUNCTION pulse.enable_triggers(member regclass, table_key bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_truncate AFTER TRUNCATE ON %s '
    'EXECUTE FUNCTION pulse.record_truncate(%L)', member, table_key);
  EXECUTE format(
    'ALTER TABLE %s ENABLE ALWAYS TRIGGER pulse_rows, ENABLE ALWAYS TRIGGER pulse_truncate', member);
END $$;

-- Follows DDL: forgets dropped tables and columns, and covers exactly the current partitions.
CREATE OR REPLACE FUNCTION pulse.refresh_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  dropped_key bigint;
  former_partition regclass;
BEGIN
  FOR dropped_key IN DELETE FROM pulse.tracked_tables
      WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) RETURNING table_key LOOP
    -- pg_restore --clean creates the table again, with its triggers.
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = to_regproc('pulse.record_rows_' || to_hex(dropped_key))) THEN
      EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s', to_hex(dropped_key));
    END IF;
  END LOOP;
  PERFORM pulse.refresh_columns(relation, '{}') FROM pulse.tracked_tables;
  PERFORM pulse.enable_triggers(member, table_key)
    FROM pulse.tracked_tables, pulse.list_relations(relation) AS member
    WHERE member <> relation AND pulse.is_trackable(relation)
      AND ARRAY(SELECT tgname::text FROM pg_trigger WHERE tgrelid = member
                  AND tgname IN ('pulse_rows', 'pulse_truncate')) = '{pulse_rows}';
  FOR former_partition IN SELECT tgrelid FROM pg_trigger
      WHERE tgname = 'pulse_truncate' AND pulse.find_tracked_ancestor(tgrelid) IS NULL LOOP
    EXECUTE format('DROP TRIGGER pulse_truncate ON %s', former_partition);
  END LOOP;
END $$;

-- The row trigger of a partitioned table replaces those of partitions that were tracked by
-- themselves. Moves their key columns to it, and returns whether there were such partitions.
CREATE OR REPLACE FUNCTION pulse.merge_tracked_partitions(target regclass) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  merged pulse.tracked_tables;
BEGIN
  FOR merged IN DELETE FROM pulse.tracked_tables
      WHERE relation IN (SELECT relid FROM pg_partition_tree(target) WHERE level > 0) RETURNING * LOOP
    EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s', to_hex(merged.table_key));
    PERFORM pulse.refresh_columns(target, merged.column_names);
  END LOOP;
  RETURN FOUND;
END $$;

-- A restore from "pg_dump --schema-only" has the triggers, but not their rows in pulse.tracked_tables.
-- After a data-only restore, those rows can have other keys than the triggers. A copy of a table can
-- have its original's trigger, and stays untracked: tables with one key would share its function.
CREATE OR REPLACE FUNCTION pulse.restore_tracked_tables() RETURNS void LANGUAGE sql AS $$
  DELETE FROM pulse.tracked_tables WHERE pulse.has_foreign_trigger(relation) AND NOT EXISTS (
    SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = relation AND tgfoid = to_regproc('pulse.record_rows_' || to_hex(table_key)));
  INSERT INTO pulse.tracked_tables (relation, table_key, column_names)
  SELECT DISTINCT ON (tgfoid) tgrelid, ('x' || lpad(substring(proname FROM '[^_]+$'), 16, '0'))::bit(64)::bigint, ARRAY(
      SELECT name FROM pulse.list_hashable_columns(tgrelid) WHERE pulse.has_row_key(prosrc, name))
    FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_proc ON pg_proc.oid = tgfoid
    WHERE tgname = 'pulse_rows' AND tgparentid = 0 AND pronamespace = 'pulse'::regnamespace
      AND proname ~ '^record_rows_[0-9a-f]+$' AND tgrelid NOT IN (SELECT relation FROM pulse.tracked_tables)
      AND proname NOT IN (SELECT 'record_rows_' || to_hex(table_key)
                          FROM pulse.tracked_tables JOIN pg_catalog.pg_class ON pg_class.oid = relation)
    ORDER BY tgfoid, tgrelid
$$;

CREATE OR REPLACE FUNCTION pulse.check_owner(target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT pg_has_role(session_user, relowner, 'MEMBER') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role % does not own table %', session_user, target
      USING ERRCODE = 'insufficient_privilege';
  -- Hosted databases let an administrator who is no superuser create event triggers.
  ELSIF NOT (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = target) THEN
    RAISE EXCEPTION 'role %, which installed the schema pulse, must be a member of the owner of table %', current_user, target
      USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

-- Tracks a table. Its key columns are the indexed ones, added_columns, and those that it had.
CREATE OR REPLACE FUNCTION pulse.track_table(target regclass, added_columns text[] DEFAULT '{}')
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  invalid_column text := (SELECT unnest(added_columns)
                          EXCEPT SELECT name FROM pulse.list_hashable_columns(target) LIMIT 1);
  key bigint;
BEGIN
  PERFORM pulse.check_owner(target);
  IF EXISTS (SELECT FROM pg_inherits WHERE inhrelid = target) OR NOT pulse.is_trackable(target) THEN
    RAISE EXCEPTION 'cannot track %: expected a logged table without inheritance, or the root of a partitioned table', target;
  ELSIF invalid_column IS NOT NULL THEN
    RAISE EXCEPTION 'cannot track column "%" of %: expected a stored column of a scalar type with a hash function',
      invalid_column, target;
  END IF;
  PERFORM set_config('pulse.is_installing', 'on', true);
  -- Cached results can depend on the key of an existing trigger, so that must not change.
  PERFORM pulse.restore_tracked_tables();
  INSERT INTO pulse.tracked_tables (relation, column_names) VALUES (target, '{}') ON CONFLICT DO NOTHING;
  key := (pulse.get_tracked_table(target)).table_key;
  PERFORM pulse.refresh_columns(target, added_columns || pulse.list_indexed_columns(target));
  IF pulse.has_foreign_trigger(target) THEN
    PERFORM pulse.generate_row_function(target);
  END IF;
  EXECUTE format(
    'CREATE OR REPLACE TRIGGER pulse_rows AFTER INSERT OR UPDATE OR DELETE ON %s '
    'FOR EACH ROW EXECUTE FUNCTION pulse.record_rows_%s()', target, to_hex(key));
  PERFORM pulse.enable_triggers(member, key) FROM pulse.list_relations(target) AS member;
  IF pulse.merge_tracked_partitions(target) THEN
    PERFORM pulse.mark_schema_changed();
  END IF;
  PERFORM set_config('pulse.is_installing', '', true);
  -- Statements are analyzed again. Cached results stay valid, so this needs no barrier.
  UPDATE pulse.installation SET schema_version = pg_current_xact_id();
  PERFORM pulse.require_durable_commit();
END $$;

-- The transaction must pass the barrier.
CREATE OR REPLACE FUNCTION pulse.untrack_table(target regclass) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  PERFORM pulse.check_owner(target);
  PERFORM set_config('pulse.is_installing', 'on', true);
  EXECUTE format('DROP FUNCTION IF EXISTS pulse.record_rows_%s CASCADE',
                 to_hex((pulse.get_tracked_table(target)).table_key));
  DELETE FROM pulse.tracked_tables WHERE relation = target;
  PERFORM pulse.refresh_tables();
  PERFORM set_config('pulse.is_installing', '', true);
  PERFORM pulse.mark_schema_changed();
END $$;

-- The shop's purchase as one would write it for PostgreSQL. Where the two differ, this does less:
-- it keeps no reply for a retry, writes no timer that it would cancel again, leaves its events in a
-- table without publishing them, and runs at READ COMMITTED.

CREATE TABLE shows (
    id int PRIMARY KEY, price int, fan_limit int, sections int, seats_per_section int);
CREATE TABLE tickets (fan int, show int, count int, PRIMARY KEY (fan, show));
CREATE TABLE seats (
    show int, section int, seat int, order_id bigint, PRIMARY KEY (show, section, seat));
CREATE TABLE orders (
    id bigint PRIMARY KEY, fan int, show int, section int, seats int[], total int, status text);
CREATE INDEX ON orders (show, id);
CREATE SEQUENCE order_ids CACHE 1000;
-- A row for each show and connection, so that no purchase waits for a hot show's lock.
CREATE TABLE sales (
    show int, stripe int, tickets int, revenue bigint, PRIMARY KEY (show, stripe)
) WITH (fillfactor = 50);
CREATE TABLE events (topic text, key text, value json);

INSERT INTO shows SELECT n, 2000 + random() * 13000, 8, 20, 500000 FROM generate_series(1, 1000) n;
ANALYZE shows;

CREATE FUNCTION buy(the_fan int, the_show int, the_section int, wanted int[]) RETURNS json
LANGUAGE plpgsql AS $$
DECLARE
    terms shows;
    n int := cardinality(wanted);
    new_id bigint := nextval('order_ids');
    got int;
    cost int;
    receipt json;
BEGIN
    SELECT * INTO terms FROM shows WHERE id = the_show;
    IF NOT FOUND THEN
        RETURN '"not_on_sale"';
    ELSIF the_section > terms.sections OR terms.seats_per_section < ANY (wanted) THEN
        RETURN '"no_such_seat"';
    END IF;

    INSERT INTO tickets AS t SELECT the_fan, the_show, n WHERE n <= terms.fan_limit
    ON CONFLICT (fan, show) DO UPDATE SET count = t.count + n WHERE t.count + n <= terms.fan_limit;
    IF NOT FOUND THEN
        RETURN '"over_limit"';
    END IF;

    -- Taking seats in order avoids deadlocks. Undoing a refusal here spares a subtransaction.
    INSERT INTO seats SELECT the_show, the_section, s, new_id FROM unnest(wanted) s ORDER BY s
    ON CONFLICT DO NOTHING;
    GET DIAGNOSTICS got = ROW_COUNT;
    IF got < n THEN
        DELETE FROM seats
        WHERE show = the_show AND section = the_section AND seat = ANY (wanted) AND order_id = new_id;
        UPDATE tickets SET count = count - n WHERE fan = the_fan AND show = the_show;
        RETURN '"seat_taken"';
    END IF;

    cost := terms.price * n;
    INSERT INTO orders VALUES (new_id, the_fan, the_show, the_section, wanted, cost, 'confirmed');
    INSERT INTO sales AS s VALUES (the_show, pg_backend_pid(), n, cost)
    ON CONFLICT (show, stripe) DO UPDATE SET tickets = s.tickets + n, revenue = s.revenue + cost;

    receipt := json_build_object('order', new_id, 'fan', the_fan, 'show', the_show,
                                 'section', the_section, 'seats', wanted, 'total', cost);
    INSERT INTO events VALUES
        ('seats', the_show || '/' || the_section, json_build_object('taken', wanted)),
        ('holds', new_id, receipt),
        ('sales', the_show, json_build_object('order', new_id, 'total', cost)),
        ('orders', new_id, receipt),
        ('emails', the_fan, json_build_object('subject', 'Your tickets', 'order', new_id));
    RETURN receipt;
END $$;

CREATE VIEW is_consistent AS
SELECT count(*) > 0
   AND sum(cardinality(seats)) = ALL (ARRAY[(SELECT count(*) FROM seats),
                                            (SELECT sum(count) FROM tickets),
                                            (SELECT sum(tickets) FROM sales)])
   AND sum(total) = (SELECT sum(revenue) FROM sales)
   AND 5 * count(*) = (SELECT count(*) FROM events)
   AND (SELECT max(count) FROM tickets) <= 8
FROM orders;

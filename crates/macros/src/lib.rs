//! The attributes that turn a struct and its methods into an entity type.
